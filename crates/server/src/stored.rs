//! Values that are kept in the catalog as JSON.

use std::io;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use panorelay_node::store::StoreClient;
use panorelay_store::{Applied, Entry, List, MAX_LIST, MAX_OPS, Op, Outcome, Page, Revision};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// How many requests one task has under way, to the catalog or to other nodes.
pub const AT_ONCE: usize = 64;
const SMALL_PAGE: usize = 32;
/// A page that takes twice as long is still well within the store's shortest timeout.
const QUICK_PAGE: Duration = Duration::from_millis(120);

pub async fn transact(store: &StoreClient, ops: Vec<Op>) -> io::Result<Applied> {
    store.transact(ops).await.map_err(io::Error::other)
}

/// The entries of any number of keys.
pub async fn get_all(store: &StoreClient, keys: Vec<String>) -> io::Result<Vec<Option<Entry>>> {
    let read = |keys: &[String]| transact(store, keys.iter().cloned().map(Op::Get).collect());
    let reads: Vec<_> = keys.chunks(MAX_OPS).map(read).collect();
    let answers: Vec<Applied> = stream::iter(reads).buffered(AT_ONCE).try_collect().await?;
    Ok(answers.into_iter().flat_map(|it| it.outcomes).map(entry).collect())
}

pub async fn get(store: &StoreClient, key: &str) -> io::Result<Option<Entry>> {
    Ok(get_all(store, vec![key.into()]).await?.pop().flatten())
}

/// Every entry under a prefix that was written after a revision.
pub async fn list(
    store: &StoreClient,
    prefix: &str,
    changed_after: Revision,
) -> io::Result<Vec<Entry>> {
    list_from(|list| page(store, list), prefix, changed_after, MAX_LIST..=MAX_LIST).await
}

/// Like [`list`], for values of which a whole page may not cross a slow link before the request times out.
pub async fn list_large(
    store: &StoreClient,
    prefix: &str,
    changed_after: Revision,
) -> io::Result<Vec<Entry>> {
    list_from(|list| page(store, list), prefix, changed_after, 1..=SMALL_PAGE).await
}

/// The size of the page after one that took this long.
fn next_limit(limit: usize, least: usize, took: Duration) -> usize {
    if took < QUICK_PAGE { limit * 2 } else { limit / 2 }.clamp(least, MAX_LIST)
}

/// Of the two `limits`, the first page has the higher, and none has less than the lower. A page that fails
/// is asked for again at a fraction of its size, since it may be too large ever to be answered.
async fn list_from<F: Future<Output = io::Result<Page>>>(
    read: impl Fn(List) -> F,
    prefix: &str,
    changed_after: Revision,
    limits: RangeInclusive<usize>,
) -> io::Result<Vec<Entry>> {
    let (least, first) = limits.into_inner();
    let (mut entries, mut limit) = (Vec::<Entry>::new(), first);
    loop {
        let began = Instant::now();
        let after = entries.last().map(|it| it.key.clone());
        let page = match read(List { after, changed_after, ..List::under(prefix, limit) }).await {
            Err(_) if limit > least => {
                limit = (limit / 8).max(least);
                continue;
            }
            page => page?,
        };
        limit = next_limit(limit, limit.min(first), began.elapsed());
        entries.extend(page.entries);
        if !page.has_more {
            return Ok(entries);
        }
    }
}

pub async fn page(store: &StoreClient, list: List) -> io::Result<Page> {
    let outcome = transact(store, vec![Op::List(list)]).await?.outcomes.pop();
    Ok(if let Some(Outcome::Listed(page)) = outcome { page } else { Page::default() })
}

/// Runs `then` if the key still has this revision. Returns the store's new revision if it had.
pub async fn swap(
    store: &StoreClient,
    unchanged: (String, Revision),
    then: Vec<Op>,
) -> io::Result<Option<Revision>> {
    let op = Op::If { unchanged: vec![unchanged], then, otherwise: Vec::new() };
    let Applied { revision, outcomes, .. } = transact(store, vec![op]).await?;
    Ok(matches!(outcomes[..], [Outcome::Then(_)]).then_some(revision))
}

/// Writes an entry, whatever it was before.
pub async fn write(store: &StoreClient, put: Op) -> io::Result<()> {
    transact(store, vec![put]).await.map(drop)
}

pub fn put(key: impl Into<String>, value: &impl Serialize) -> Op {
    Op::Put(key.into(), serde_json::to_vec(value).expect("it is plain data"))
}

pub fn entry(outcome: Outcome) -> Option<Entry> {
    if let Outcome::Got(entry) = outcome { entry } else { None }
}

pub fn value<T: DeserializeOwned>(entry: Option<&Entry>) -> io::Result<Option<T>> {
    let Some(Entry { key, value, .. }) = entry else { return Ok(None) };
    serde_json::from_slice(value)
        .map_err(|why| io::Error::other(format!("the catalog's {key} is damaged: {why}")))
}

pub fn revision(entry: Option<&Entry>) -> Revision {
    entry.map_or(Revision::ABSENT, |it| it.revision)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn values_of_which_a_whole_page_is_never_answered_are_all_listed() {
        let mut store = panorelay_store::MemoryStore::default();
        for number in 0..2000 {
            let value = vec![0; if number < 1500 { 0 } else { 10 }];
            store.transact(&[Op::Put(format!("calls/{number:04}"), value)]).unwrap();
        }
        let store = std::cell::RefCell::new(store);
        let read = async |list| {
            let outcome = store.borrow_mut().transact(&[Op::List(list)]).unwrap().outcomes.pop();
            let Some(Outcome::Listed(page)) = outcome else { unreachable!() };
            let bytes: usize = page.entries.iter().map(|it| it.value.len()).sum();
            if bytes > 200 { Err(io::Error::other("too large")) } else { Ok(page) }
        };
        let entries = list_from(read, "calls/", Revision::ABSENT, 1..=SMALL_PAGE).await;
        assert_eq!(entries.unwrap().len(), 2000);
    }

    #[test]
    fn no_page_of_calls_outlasts_the_shortest_timeout_and_a_fast_link_gets_whole_pages() {
        for (mbps, gets_whole_pages) in [(1, false), (4, false), (8, false), (1000, true)] {
            let mut limit = SMALL_PAGE;
            for _ in 0..20 {
                let took = Duration::from_micros(20_000 + limit as u64 * 700 * 8 / mbps);
                assert!(took < Duration::from_millis(500), "{limit} calls at {mbps} Mbit/s");
                limit = next_limit(limit, SMALL_PAGE, took);
            }
            assert_eq!(limit == MAX_LIST, gets_whole_pages);
        }
    }
}
