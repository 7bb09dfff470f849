//! What a spool has of the shares that fronts have lent to its ingest.
//!
//! A front keeps its stream until relays have saved it. So while it hears of a share, its own spool tells the
//! catalog that there is more to come, and a tiler that is lost leaves no such word behind.

use std::io;
use std::sync::Arc;

use panorelay_media::LogWatch;
use panorelay_proto::call::CallName;

use super::folder::{Spool, is_of_share, list};
use super::streams::{adopt, remove};

impl Spool {
    /// Has a share count as its front's for as long as the result lives.
    pub fn borrow(&self, share: LogWatch) -> Arc<LogWatch> {
        let (share, mut all) = (Arc::new(share), self.borrowed.lock());
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&share));
        share
    }

    /// Whether a backlog whose log has been closed is encoded, and relays have saved its frames.
    pub fn has_saved(&self, call: &CallName, backlog: &LogWatch) -> bool {
        // Its take is in the spool before its log goes, so the log is looked at first.
        let is_encoded = backlog.folder().is_some_and(|it| it.try_exists().is_ok_and(|it| !it));
        match list(&self.folder().join(call.as_str())) {
            Ok(folders) => is_encoded && !folders.iter().any(|it| is_of_share(it, backlog)),
            Err(error) => is_encoded && error.kind() == io::ErrorKind::NotFound,
        }
    }

    /// Whether this process has found that it cannot record a backlog.
    pub fn has_set_aside(&self, backlog: &LogWatch) -> bool {
        self.set_aside.lock().iter().any(|it| is_of_share(it, backlog))
    }

    /// Removes the log of such a backlog, since its front keeps that for another tiler.
    pub fn give_back(&self, backlog: &LogWatch) -> io::Result<()> {
        let folder = backlog.folder().filter(|it| self.set_aside.lock().contains(*it));
        if let Some(folder) = folder
            && let Some(_lock) = adopt(folder)?
        {
            remove(folder)?;
            self.set_aside.lock().remove(folder);
        }
        Ok(())
    }
}
