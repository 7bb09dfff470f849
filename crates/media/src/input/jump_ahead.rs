//! Opens a decoder at the camera's present, while viewers go on watching the input that is behind.

use std::thread::{self, JoinHandle};

use super::take::{Input, Sequel};

/// At most one such opening, which also gives a `T`. Dropping this waits for it.
pub struct JumpAhead<T>(Option<JoinHandle<Option<(Input, T)>>>);

impl<T> Default for JumpAhead<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> JumpAhead<T> {
    /// Whether a decoder is being opened, or has yet to be [taken](Self::take).
    pub fn is_under_way(&self) -> bool {
        self.0.is_some()
    }

    /// Has a thread `open` an input's [live edge](Input::live_edge). If that fails, the input still has all of it.
    pub fn start(
        &mut self,
        edge: Sequel,
        open: impl FnOnce(Sequel) -> Option<(Input, T)> + Send + 'static,
    ) where
        T: Send + 'static,
    {
        let run = move || {
            let (mut live, more) = open(edge)?;
            live.skip_opening();
            Some((live, more))
        };
        self.0 = thread::Builder::new().name("jump".into()).spawn(run).ok();
    }

    /// The input that is to [overtake](Input::overtake) the `earlier` one now, once it is ready. It is dropped if
    /// that has caught up or changed meanwhile.
    pub fn take(&mut self, earlier: &Input) -> Option<(Input, T)> {
        let opened = self.0.take_if(|it| it.is_finished())?.join().ok()?;
        opened.filter(|(live, _)| live.can_overtake(earlier))
    }

    /// Waits for the opening, and drops it. False if there is none.
    pub fn abandon(&mut self) -> bool {
        self.0.take().map(JoinHandle::join).is_some()
    }
}

impl<T> Drop for JumpAhead<T> {
    fn drop(&mut self) {
        self.abandon();
    }
}
