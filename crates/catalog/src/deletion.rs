//! A deletion erases only what its listing has shown, and nothing that has a writer.
//!
//! One tombstone covers a whole visit, so its call is surveyed first. Two keys keep that survey true until the
//! tombstone is written. Whatever adds to a call writes [`keys::growth`], which the tombstone compares. The
//! tombstone writes [`keys::deletions`], which a commit compares if its take has no writer. So a take either is seen by the deletion,
//! which then is refused, or sees the deletion before any of its frames is confirmed.

use std::collections::BTreeSet;

use panorelay_proto::recording::{Extent, Key, Manifest, Shown};
use panorelay_proto::units::Time;
use panorelay_store::{Op, Revision};

use crate::interface::QueryId;
use crate::keys;
use crate::placing::{Circumstances, place};
use crate::record::{Record, is_guarded};
use crate::results::put_empty;

/// A deletion that waits.
#[derive(Clone, Debug)]
pub struct Deletion {
    pub id: QueryId,
    pub extent: Extent,
    pub shown: Option<BTreeSet<Shown>>,
    pub fails_at: Time,
    pub check: Check,
}

/// The survey of what a deletion would cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    NotBegun,
    UnderWay,
    /// It holds while [`keys::growth`] has this revision.
    Passed(Revision),
}

impl Deletion {
    /// Whether its call has yet to be surveyed, if its take has this record.
    pub fn needs_check(&self, key: &Key, record: Option<&Record>) -> bool {
        self.check == Check::NotBegun
            && self.extent == Extent::Visit
            && is_guarded(key)
            && record.is_none_or(|it| it.belonging.extent != Some(Extent::Visit))
    }

    /// The revision of [`keys::growth`] at which it may be written, if it has been checked.
    pub fn checked_at(&self) -> Option<Revision> {
        match self.check {
            Check::Passed(revision) => Some(revision),
            Check::NotBegun | Check::UnderWay => None,
        }
    }
}

/// A deletion of a visit, for a survey to judge.
#[derive(Clone, Debug)]
pub struct Proposal {
    pub id: QueryId,
    pub key: Key,
    /// What the relay's disk says of the take, which its tombstone will say too.
    pub stored: Option<Manifest>,
    pub shown: Option<BTreeSet<Shown>>,
}

impl Proposal {
    /// Whether its tombstone would erase only such of the call's `takes` as were shown, and none that is `written`.
    pub fn is_safe(&self, takes: &[Manifest], written: &BTreeSet<Key>) -> bool {
        let (mut without, mut with) = (takes.to_vec(), takes.to_vec());
        if !takes.iter().any(|it| it.key() == self.key) {
            with.extend(self.stored.clone());
        }
        for own in with.iter_mut().filter(|it| it.key() == self.key) {
            self.stored.iter().for_each(|stored| own.merge(stored));
            own.delete(Extent::Visit);
        }
        for outcome in [&mut without, &mut with] {
            place(outcome, &Circumstances::default());
        }
        let is_erased = |&at: &usize| with[at].deleted && !without[at].deleted;
        (0..takes.len()).filter(is_erased).map(|at| &takes[at]).all(|take| {
            let forms = [Shown::of(take), Shown::archived(take)];
            let is_shown =
                self.shown.as_ref().is_none_or(|all| forms.iter().any(|it| all.contains(it)));
            is_shown && !written.contains(&take.key())
        })
    }
}

/// What one write of a record has to do with its call's deletions.
#[derive(Clone, Copy, Debug)]
pub enum Role {
    /// It deletes a visit, which was checked at this revision of [`keys::growth`].
    Deletes(Revision),
    /// It confirms frames or places a take, perhaps after a survey at this revision of [`keys::deletions`].
    Adds(Option<Revision>),
}

/// Which of the two keys one transaction writes. It may write each only once, and its comparisons do not see that.
#[derive(Clone, Debug, Default)]
pub struct Guards(BTreeSet<String>);

impl Guards {
    /// Whether a write has to wait for the next transaction.
    pub fn excludes(&self, key: &Key, role: Role) -> bool {
        self.0.contains(&keys::deletions(&key.call))
            || matches!(role, Role::Deletes(_)) && self.0.contains(&keys::growth(&key.call))
    }

    /// Adds the keys to a conditional write.
    pub fn add(&mut self, key: &Key, role: Role, write: &mut Op) {
        let Op::If { unchanged, then, otherwise } = write else { return };
        if let Some((name, revision)) = role.compares(key) {
            unchanged.push((name.clone(), revision));
            otherwise.push(Op::Get(name));
        }
        let name = match role {
            Role::Deletes(_) => keys::deletions(&key.call),
            Role::Adds(_) => keys::growth(&key.call),
        };
        if self.0.insert(name.clone()) {
            // Later writes of the transaction rely on this one, even if it fails.
            otherwise.extend(matches!(role, Role::Adds(_)).then(|| put_empty(&name)));
            then.push(put_empty(name));
        }
    }
}

impl Role {
    /// The key that must still have a revision.
    pub fn compares(self, key: &Key) -> Option<(String, Revision)> {
        match self {
            Self::Deletes(revision) => Some((keys::growth(&key.call), revision)),
            Self::Adds(revision) => Some((keys::deletions(&key.call), revision?)),
        }
    }
}
