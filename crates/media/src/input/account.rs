//! The one account of a stream: each picture that has arrived is published, waiting, left out as documented, or lost.

use std::sync::{Arc, OnceLock};

use super::push::{Balance, Books};
use super::stream_log::{LogSetup, StreamLog, Waiting};

/// Is given a closed account's balance, and how many of its lost pictures were never among an input's losses.
type OnClose = Box<dyn FnOnce(Balance, u64) + Send + Sync>;

/// All the inputs of a stream share it, and it closes when the last is dropped, for whatever reason.
#[derive(Default)]
pub struct Account {
    pub(super) books: Arc<Books>,
    /// None if ffmpeg opens the input itself.
    pub(super) log: Option<Arc<StreamLog>>,
    /// The pieces that have yet to reach that log, if it was begun for this account.
    pub(super) waiting: OnceLock<Waiting>,
    on_close: OnceLock<OnClose>,
}

impl Account {
    pub(super) fn new(books: Arc<Books>, log: Arc<StreamLog>) -> Arc<Self> {
        Arc::new(Self {
            books,
            log: Some(log),
            waiting: OnceLock::new(),
            on_close: OnceLock::new(),
        })
    }

    /// The log of its stream, if that is kept on disk until takes have it.
    pub fn recorded_log(&self) -> Option<&Arc<StreamLog>> {
        self.log.as_ref().filter(|log| log.is_recorded())
    }

    /// The log of its stream, unless ffmpeg opens the input itself.
    pub fn log(&self) -> Option<&Arc<StreamLog>> {
        self.log.as_ref()
    }

    /// How its stream is recorded, unless ffmpeg opens the input itself.
    pub fn setup(&self) -> Option<LogSetup> {
        self.log.as_ref().map(|log| log.setup())
    }

    /// How it stands.
    pub fn balance(&self) -> Balance {
        self.books.balance()
    }

    /// Whether pictures wait that are the live take's, and not those of an earlier take's backlog.
    pub fn has_live_rest(&self) -> bool {
        self.books.has_live_rest()
    }

    /// Says that every picture is needed. Those that wait when it closes are then left to be recorded from the
    /// log, as after a crash, or else are lost. Only the first `on_close` counts. It is given the balance, and
    /// how many of the lost pictures were never among an input's [losses](crate::Source::take_losses).
    pub fn demand_all(&self, on_close: impl FnOnce(Balance, u64) + Send + Sync + 'static) {
        self.on_close.get_or_init(|| Box::new(on_close));
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        let Some(on_close) = self.on_close.take() else { return };
        if let Some(log) = self.recorded_log().filter(|_| self.balance().waiting > 0) {
            log.leave_rest();
        }
        self.books.close(self.recorded_log().is_some_and(|log| log.problem().is_none()));
        on_close(self.balance(), self.books.take_lost());
    }
}
