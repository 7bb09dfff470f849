//! Keeps a page of a long listing cheap for etcd.
//!
//! Whatever a listing's limit, etcd walks its index to the end of the range, and writes wait meanwhile. So a
//! page is first sought under a longer prefix, guessed from the last page. If the limit cuts that short, the
//! page is just what the whole range would have given.

use std::collections::BTreeMap;
use std::sync::Mutex;

use panorelay_store::{Applied, List, Op, Outcome, Page};

use super::etcd_txn;
use panorelay_membership::etcd::{Client, EtcdError};

/// How many guesses are tried, each a character shorter, before the whole range is asked for.
const GUESSES: usize = 3;
/// The most prefixes of which a last page is remembered.
const MAX_HINTS: usize = 64;

/// By prefix, how many bytes the keys of its last full page had in common.
#[derive(Default)]
pub(super) struct Pages(Mutex<BTreeMap<String, usize>>);

impl Pages {
    /// As [`etcd_txn::run`]. Only a transaction that writes nothing can be tried again, and so be narrowed.
    pub async fn run(
        &self,
        client: &Client,
        prefix: &str,
        ops: &[Op],
    ) -> Result<Applied, EtcdError> {
        if ops.iter().any(Op::may_write) {
            return etcd_txn::run(client, prefix, ops).await;
        }
        self.run_with(ops, |ops| async move { etcd_txn::run(client, prefix, &ops).await }).await
    }

    async fn run_with<F>(
        &self,
        ops: &[Op],
        run: impl Fn(Vec<Op>) -> F,
    ) -> Result<Applied, EtcdError>
    where
        F: Future<Output = Result<Applied, EtcdError>>,
    {
        let mut misses = 0;
        loop {
            let asked = self.narrow(ops, misses);
            let applied = run(asked.clone()).await?;
            let wanted = pages(ops, &applied.outcomes);
            let mut both = wanted.iter().zip(pages(&asked, &applied.outcomes));
            if both.all(|(&(wanted, _), (asked, page))| page.has_more || asked == wanted) {
                wanted.into_iter().for_each(|(list, page)| self.learn(list, page));
                return Ok(applied);
            }
            misses += 1;
        }
    }

    fn narrow(&self, ops: &[Op], misses: usize) -> Vec<Op> {
        let narrow = |op: &Op| match op {
            Op::List(list) if misses < GUESSES => {
                let prefix = self.guess(list, misses).unwrap_or_else(|| list.prefix.clone());
                Op::List(List { prefix, ..list.clone() })
            }
            Op::If { unchanged, then, otherwise } => Op::If {
                unchanged: unchanged.clone(),
                then: self.narrow(then, misses),
                otherwise: self.narrow(otherwise, misses),
            },
            other => other.clone(),
        };
        ops.iter().map(narrow).collect()
    }

    /// A prefix of the key that the page follows, so that no key between the two can be left out.
    fn guess(&self, list: &List, misses: usize) -> Option<String> {
        let shared_bytes = *self.0.lock().expect("no holder panics").get(&list.prefix)?;
        let guess = list.after.as_ref()?.get(..shared_bytes.checked_sub(misses)?)?;
        guess.starts_with(&list.prefix).then(|| guess.into())
    }

    fn learn(&self, list: &List, page: &Page) {
        if let ([first, .., last], true) = (&page.entries[..], page.has_more) {
            let shared = first.key.bytes().zip(last.key.bytes()).take_while(|(a, b)| a == b);
            let mut hints = self.0.lock().expect("no holder panics");
            if hints.len() >= MAX_HINTS {
                hints.clear();
            }
            hints.insert(list.prefix.clone(), shared.count());
        }
    }
}

/// Each listing that was carried out, with its answer.
fn pages<'a>(ops: &'a [Op], outcomes: &'a [Outcome]) -> Vec<(&'a List, &'a Page)> {
    let of_one = |pair: (&'a Op, &'a Outcome)| match pair {
        (Op::List(list), Outcome::Listed(page)) => vec![(list, page)],
        (Op::If { then: ops, .. }, Outcome::Then(outcomes))
        | (Op::If { otherwise: ops, .. }, Outcome::Otherwise(outcomes)) => pages(ops, outcomes),
        _ => Vec::new(),
    };
    ops.iter().zip(outcomes).flat_map(of_one).collect()
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeSet;

    use futures_util::FutureExt;
    use panorelay_store::{MemoryStore, Request, RequestId};

    use super::*;

    /// Whole ranges would come to a hundred times the keys.
    #[test]
    fn paging_gives_every_key_and_walks_few_others() {
        assert_paging_walks_under(33);
    }

    #[test]
    #[should_panic(expected = "keys were walked")]
    fn known_issue_paging_walks_over_fifteen_times_the_keys() {
        assert_paging_walks_under(15);
    }

    fn assert_paging_walks_under(times: usize) {
        let mut random = fastrand::Rng::with_seed(1);
        let mut name = |n| match n % 2 {
            0 => format!("takes/call-{n},0001"),
            _ => format!("takes/{:08x},0001", random.u32(..)),
        };
        let keys = BTreeSet::from_iter((0..20_000).map(&mut name));
        let (store, walked, pages) =
            (RefCell::new(MemoryStore::default()), Cell::new(0), Pages::default());
        let run = |ops: Vec<Op>| {
            if let [Op::List(list)] = &ops[..] {
                let range =
                    keys.range(list.start()..).take_while(|key| key.starts_with(&list.prefix));
                walked.set(walked.get() + range.count());
            }
            let reply = store.borrow_mut().answer(&Request { id: RequestId(0), ops });
            std::future::ready(Ok(reply.result.unwrap()))
        };
        keys.iter().for_each(|key| drop(run(vec![Op::Put(key.clone(), Vec::new())])));

        let (mut listed, mut has_more) = (Vec::new(), true);
        while has_more {
            let ops =
                [Op::List(List { after: listed.last().cloned(), ..List::under("takes/", 100) })];
            let applied = pages.run_with(&ops, run).now_or_never().unwrap().unwrap();
            let [Outcome::Listed(page)] = &applied.outcomes[..] else { panic!("{applied:?}") };
            listed.extend(page.entries.iter().map(|entry| entry.key.clone()));
            has_more = page.has_more;
        }
        assert!(listed.iter().eq(&keys));
        assert!(walked.get() < times * keys.len(), "{} keys were walked", walked.get());
    }
}
