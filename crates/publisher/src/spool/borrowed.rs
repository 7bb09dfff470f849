//! What a spool has of the shares that fronts have lent to its ingest.
//!
//! A front keeps its stream until relays have saved it. So while it hears of a share, its own spool tells the
//! catalog that there is more to come, and a tiler that is lost leaves no such word behind.

use std::io;
use std::path::Path;
use std::sync::{Arc, Weak};

use panorelay_media::LogWatch;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;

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
        let is_gone = match list(&self.folder().join(call.as_str())) {
            Ok(folders) => !folders.iter().any(|it| is_of_share(it, backlog)),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        // A loss is noted before its folder goes.
        is_encoded && is_gone && !backlog.is_spoilt()
    }

    /// Notes that frames of a take have been given up, so that a backlog which it is made of is lent again.
    pub(crate) fn note_given_up(&self, call: &CallName, take: TakeId) {
        let folder = self.folder().join(call.as_str()).join(format!("{}-", take.0));
        self.backlogs_in(&folder).iter().for_each(|it| it.spoil());
    }

    /// The same if the `log` of such a backlog, which has just been encoded, turns out to be damaged.
    pub(super) fn check_encoded(&self, log: &Path) {
        self.backlogs_in(log).iter().filter(|it| !it.is_intact()).for_each(|it| it.spoil());
    }

    /// The shares that have been left to the spool, and that a folder is the log or a take of.
    fn backlogs_in(&self, folder: &Path) -> Vec<Arc<LogWatch>> {
        let mut shares = Vec::from_iter(self.borrowed.lock().iter().filter_map(Weak::upgrade));
        shares.retain(|it| it.is_left_whole() && is_of_share(folder, it));
        shares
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
