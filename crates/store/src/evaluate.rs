//! The meaning of a transaction, on any ordered map.

use std::collections::VecDeque;

use crate::transaction::{Applied, Entry, List, Op, Outcome, Page, Revision, Term};

/// An ordered map that nobody else uses while a transaction runs on it.
pub trait Table {
    /// How it can fail. Whoever owns the table then undoes the transaction's writes.
    type Error;
    /// The entry of a key.
    fn get(&self, key: &str) -> Result<Option<Entry>, Self::Error>;
    /// The entries from a key on, in ascending order.
    fn scan(
        &self,
        start: &str,
    ) -> Result<impl Iterator<Item = Result<Entry, Self::Error>>, Self::Error>;
    /// Adds or replaces an entry.
    fn put(&mut self, entry: Entry) -> Result<(), Self::Error>;
    /// Removes a key, and says whether it existed.
    fn delete(&mut self, key: &str) -> Result<bool, Self::Error>;
}

/// Runs a transaction on a table that is at `revision`, in the store's `term`.
pub fn evaluate<T: Table>(
    table: &mut T,
    term: Term,
    revision: Revision,
    ops: &[Op],
) -> Result<Applied, T::Error> {
    let mut verdicts = VecDeque::new();
    compare(table, ops, &mut verdicts)?;
    let mut run = Run { table, verdicts, revision, next: Revision(revision.0 + 1) };
    let outcomes = run.all(ops)?;
    Ok(Applied { revision: run.revision, term, outcomes })
}

/// Decides every branch before anything is written, as etcd does.
fn compare<T: Table>(table: &T, ops: &[Op], verdicts: &mut VecDeque<bool>) -> Result<(), T::Error> {
    for op in ops {
        let Op::If { unchanged, then, otherwise } = op else { continue };
        let mut holds = true;
        for (key, expected) in unchanged {
            holds &= table.get(key)?.map_or(Revision::ABSENT, |it| it.revision) == *expected;
        }
        verdicts.push_back(holds);
        compare(table, if holds { then } else { otherwise }, verdicts)?;
    }
    Ok(())
}

struct Run<'a, T> {
    table: &'a mut T,
    verdicts: VecDeque<bool>,
    revision: Revision,
    next: Revision,
}

impl<T: Table> Run<'_, T> {
    fn all(&mut self, ops: &[Op]) -> Result<Vec<Outcome>, T::Error> {
        ops.iter().map(|op| self.one(op)).collect()
    }

    fn one(&mut self, op: &Op) -> Result<Outcome, T::Error> {
        Ok(match op {
            Op::Get(key) => Outcome::Got(self.table.get(key)?),
            Op::List(list) => Outcome::Listed(self.page(list)?),
            Op::Put(key, value) => {
                self.revision = self.next;
                let entry = Entry { key: key.clone(), value: value.clone(), revision: self.next };
                self.table.put(entry)?;
                Outcome::Written
            }
            Op::Delete(key) => {
                if self.table.delete(key)? {
                    self.revision = self.next;
                }
                Outcome::Written
            }
            Op::If { then, otherwise, .. } => {
                match self.verdicts.pop_front().expect("`compare` took the same path") {
                    true => Outcome::Then(self.all(then)?),
                    false => Outcome::Otherwise(self.all(otherwise)?),
                }
            }
        })
    }

    fn page(&self, list: &List) -> Result<Page, T::Error> {
        let mut page = Page::default();
        for entry in self.table.scan(&list.start())? {
            let entry = entry?;
            if !entry.key.starts_with(&list.prefix) {
                break;
            }
            if entry.revision <= list.changed_after {
                continue;
            }
            if page.entries.len() == list.limit {
                page.has_more = true;
                break;
            }
            page.entries.push(entry);
        }
        Ok(page)
    }
}
