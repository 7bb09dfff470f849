//! Values that are kept in the catalog as JSON.

use std::io;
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
    list_from(store, prefix, changed_after, MAX_LIST).await
}

/// Like [`list`], for values of which a whole page may not cross a slow link before the request times out.
pub async fn list_large(
    store: &StoreClient,
    prefix: &str,
    changed_after: Revision,
) -> io::Result<Vec<Entry>> {
    list_from(store, prefix, changed_after, SMALL_PAGE).await
}

/// The size of the page after one that took this long.
fn next_limit(limit: usize, least: usize, took: Duration) -> usize {
    if took < QUICK_PAGE { limit * 2 } else { limit / 2 }.clamp(least, MAX_LIST)
}

async fn list_from(
    store: &StoreClient,
    prefix: &str,
    changed_after: Revision,
    least: usize,
) -> io::Result<Vec<Entry>> {
    let (mut entries, mut limit) = (Vec::<Entry>::new(), least);
    loop {
        let began = Instant::now();
        let after = entries.last().map(|it| it.key.clone());
        let page = page(store, List { after, changed_after, ..List::under(prefix, limit) }).await?;
        limit = next_limit(limit, least, began.elapsed());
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
    let Applied { revision, outcomes } = transact(store, vec![op]).await?;
    Ok(matches!(outcomes[..], [Outcome::Then(_)]).then_some(revision))
}

pub fn put(key: impl Into<String>, value: &impl Serialize) -> Op {
    Op::Put(key.into(), serde_json::to_vec(value).expect("it is plain data"))
}

fn entry(outcome: Outcome) -> Option<Entry> {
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
