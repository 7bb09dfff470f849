//! A transaction that only reads, as one without branches.
//!
//! etcd takes any nested transaction for a write, and puts it through Raft and onto every member's disk.
//! So the branches are guessed, and the compared keys are read along with them to check the guess.

use std::collections::BTreeMap;

use crate::limits::MAX_OPS;
use crate::transaction::{Op, Outcome, Revision};

/// Reads for a transaction that writes nothing.
pub struct FlatRead<'a> {
    ops: &'a [Op],
    /// The revisions of the compared keys, as they were last read.
    revisions: BTreeMap<String, Revision>,
    reads: Vec<Op>,
}

impl<'a> FlatRead<'a> {
    /// None if the transaction could write.
    pub fn new(ops: &'a [Op]) -> Option<Self> {
        let flat = Self { ops, revisions: BTreeMap::new(), reads: Vec::new() };
        (!ops.iter().any(Op::may_write)).then_some(flat)
    }

    /// The reads to run next, or None if they are too many for one transaction.
    pub fn reads(&mut self) -> Option<&[Op]> {
        let mut reads = Vec::new();
        self.gather(self.ops, &mut reads);
        self.reads = reads;
        // The one operation that is kept for a node's fence is here the read of its key.
        (self.reads.len() <= MAX_OPS + 1).then_some(&self.reads)
    }

    /// Makes the transaction's outcomes of those of the last reads. None if a branch was guessed wrongly.
    pub fn outcomes(&mut self, answers: &[Outcome]) -> Option<Vec<Outcome>> {
        for (read, answer) in self.reads.iter().zip(answers) {
            if let (Op::Get(key), Outcome::Got(entry)) = (read, answer) {
                let revision = entry.as_ref().map_or(Revision::ABSENT, |it| it.revision);
                self.revisions.insert(key.clone(), revision);
            }
        }
        self.assemble(self.ops, answers)
    }

    /// Until a key has been read, it is taken to exist, and to be as the caller has last seen it.
    fn holds(&self, unchanged: &[(String, Revision)]) -> bool {
        unchanged.iter().all(|(key, expected)| match self.revisions.get(key) {
            Some(revision) => revision == expected,
            None => *expected != Revision::ABSENT,
        })
    }

    fn gather(&self, ops: &[Op], reads: &mut Vec<Op>) {
        for op in ops {
            if let Op::If { unchanged, then, otherwise } = op {
                self.gather(&gets(unchanged), reads);
                self.gather(if self.holds(unchanged) { then } else { otherwise }, reads);
            } else if !reads.contains(op) {
                reads.push(op.clone());
            }
        }
    }

    fn assemble(&self, ops: &[Op], answers: &[Outcome]) -> Option<Vec<Outcome>> {
        let outcome = |op: &Op| {
            let Op::If { unchanged, then, otherwise } = op else {
                return answers.get(self.reads.iter().position(|it| it == op)?).cloned();
            };
            // A revision from an earlier try decides nothing.
            self.assemble(&gets(unchanged), answers)?;
            match self.holds(unchanged) {
                true => self.assemble(then, answers).map(Outcome::Then),
                false => self.assemble(otherwise, answers).map(Outcome::Otherwise),
            }
        };
        ops.iter().map(outcome).collect()
    }
}

fn gets(unchanged: &[(String, Revision)]) -> Vec<Op> {
    unchanged.iter().map(|(key, _)| Op::Get(key.clone())).collect()
}
