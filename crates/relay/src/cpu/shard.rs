//! How a shard is told of the process in which it runs.

use super::process::ProcessLoad;
use crate::Shard;

impl Shard {
    /// Tells the first shard what the whole process uses. Until then, each thread is taken to have a core.
    pub fn set_process_load(&mut self, load: ProcessLoad) {
        self.accounts.iter_mut().for_each(|(_, cpu)| cpu.process_load = Some(load));
    }
}
