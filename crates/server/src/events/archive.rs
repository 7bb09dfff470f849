//! Events in the archive. Each object is gzip of one JSON event a line, and never changes.
//!
//! ```text
//! batches/AFTER-LAST.json                        the paths of one batch's objects, by which they expire
//! calls/CALL/AFTER-LAST-RUNS-PREVIOUS.jsonl.gz   one call's events and minutes, of which RUNS start, end or add to it
//! all/DAY/AFTER-LAST-EARLIEST.jsonl.gz           every call's events, whose least `time_ms` is EARLIEST
//! ledgers/                                       large snapshots of the ledger
//! ```
//!
//! An object has all that is its own of the ids above `AFTER`, up to `LAST`. A try that has failed may leave objects
//! which overlap the next try's, and they then have the same events.
//!
//! A lost object of all calls leaves a gap between ids. A call's objects have gaps anyway, so each names the `LAST` of
//! its `PREVIOUS` one, if there is one, and the catalog has the call's [latest](super::latest).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use panorelay_control::events::event::Event;
use panorelay_proto::call::CallName;
use serde::{Deserialize, Serialize};

use super::host::blocking;
use super::log::Class;
use super::objects::{NodeObjects, Objects};
use super::packing::{gunzip, gzip};
use super::params::params;

const BATCHES: &str = "batches";
const ALL: &str = "all";
const CALLS: &str = "calls";
/// A page of the API is about this large, and so reads one or two objects.
const PIECE_BYTES: usize = 1 << 20;

/// Where events go that the catalog has no room for.
#[derive(Clone)]
pub struct EventArchive {
    pub objects: Arc<dyn Objects>,
    pub batch_bytes: usize,
    pub snapshot_bytes: usize,
}

impl Default for EventArchive {
    /// That of a cluster which has none.
    fn default() -> Self {
        Self::new(Arc::new(NodeObjects::default()))
    }
}

/// An object of events, as its name describes it.
#[derive(Clone, Debug)]
pub struct Piece {
    path: String,
    pub after: String,
    pub last: String,
    /// The third number of its name.
    pub hint: u64,
    /// The last id of its call's previous object, or an empty one.
    pub previous: String,
}

/// The last ids of one of a call's objects, and of the one before that.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub last: String,
    pub previous: String,
}

/// One of those for each of some calls.
pub type Links = BTreeMap<CallName, Link>;

impl Piece {
    fn new(folder: &str, after: &str, last: &str, hint: u64, previous: &str) -> Self {
        let after = after.max(&Event::id_of(0)).to_owned();
        let dash = if previous.is_empty() { "" } else { "-" };
        Self {
            path: format!("{folder}/{after}-{last}-{hint}{dash}{previous}.jsonl.gz"),
            after,
            last: last.into(),
            hint,
            previous: previous.into(),
        }
    }

    fn named(folder: &str, name: &str) -> Option<Self> {
        let mut parts = name.strip_suffix(".jsonl.gz")?.splitn(4, '-');
        let (after, last, hint) = (parts.next()?, parts.next()?, parts.next()?.parse().ok()?);
        Some(Self::new(folder, after, last, hint, parts.next().unwrap_or_default()))
    }
}

/// What the paths of a batch's objects say of each call.
fn links(paths: &[String]) -> Links {
    let link = |path: &String| {
        let (call, name) = path.strip_prefix(CALLS)?.strip_prefix('/')?.split_once('/')?;
        let Piece { last, previous, .. } = Piece::named("", name)?;
        Some((call.parse().ok()?, Link { last, previous }))
    };
    paths.iter().filter_map(link).collect()
}

/// The day on which the event with this id was made, as a name that sorts.
pub fn day_of(id: &str) -> String {
    format!("{:07}", id.parse::<u64>().unwrap_or(0) / 86_400_000_000)
}

impl EventArchive {
    pub fn new(objects: Arc<dyn Objects>) -> Self {
        let (batch_bytes, snapshot_bytes) = (params().batch_kb << 10, params().snapshot_kb << 10);
        Self { objects, batch_bytes, snapshot_bytes }
    }

    /// Stores all the events of one day that follow the id `after`, up to the last of them. It is given the
    /// `latest` objects of their calls, and returns the new ones.
    pub async fn write_batch(
        &self,
        after: String,
        events: Vec<Event>,
        latest: Links,
    ) -> io::Result<Links> {
        let Some(last) = events.last().map(|it| it.id.clone()) else { return Ok(Links::new()) };
        let manifest = format!("{BATCHES}/{}-{last}.json", after.as_str().max(&Event::id_of(0)));
        let (of_calls, of_all) = blocking(move || divide(&after, &last, &events, &latest)).await?;
        let paths = Vec::from_iter(of_calls.iter().chain(&of_all).map(|it| it.0.clone()));
        self.objects.write(vec![(manifest, serde_json::to_vec(&paths)?)]).await?;
        self.objects.write(of_calls).await?;
        // One of these thus shows that the archive has all up to its end.
        for piece in of_all {
            self.objects.write(vec![piece]).await?;
        }
        Ok(links(&paths))
    }

    /// The id up to which it has all events, or an empty one.
    pub async fn last_id(&self) -> io::Result<String> {
        for day in self.days().await?.iter().rev() {
            if let Some(last) = self.pieces_of_day(day).await?.into_iter().map(|it| it.last).max() {
                return Ok(last);
            }
        }
        Ok(String::new())
    }

    pub async fn days(&self) -> io::Result<Vec<String>> {
        self.objects.list(ALL.into()).await
    }

    pub async fn pieces_of_day(&self, day: &str) -> io::Result<Vec<Piece>> {
        self.pieces(format!("{ALL}/{day}")).await
    }

    pub async fn pieces_of_call(&self, call: &CallName) -> io::Result<Vec<Piece>> {
        self.pieces(format!("{CALLS}/{call}")).await
    }

    async fn pieces(&self, folder: String) -> io::Result<Vec<Piece>> {
        let names = self.objects.list(folder.clone()).await?;
        Ok(names.iter().filter_map(|name| Piece::named(&folder, name)).collect())
    }

    /// An object's events, or None if it is gone or damaged.
    pub async fn read(&self, piece: &Piece) -> io::Result<Option<Vec<Event>>> {
        let Some(bytes) = self.objects.read(piece.path.clone()).await? else { return Ok(None) };
        let decode = move || {
            let text = gunzip(&bytes).ok()?;
            serde_json::Deserializer::from_slice(&text).into_iter().collect::<Result<_, _>>().ok()
        };
        let events = blocking(move || Ok(decode())).await?;
        if events.is_none() {
            tracing::error!(path = piece.path, "an object of events in the archive is damaged");
        }
        Ok(events)
    }

    /// Each batch's last id, with the path of its list of objects.
    pub async fn batches(&self) -> io::Result<Vec<(String, String)>> {
        let batch = |name: String| {
            let (_, last) = name.strip_suffix(".json")?.split_once('-')?;
            Some((last.into(), format!("{BATCHES}/{name}")))
        };
        Ok(self.objects.list(BATCHES.into()).await?.into_iter().filter_map(batch).collect())
    }

    async fn paths(&self, manifest: &str) -> io::Result<Vec<String>> {
        let listed = self.objects.read(manifest.into()).await?.unwrap_or_default();
        Ok(serde_json::from_slice(&listed).unwrap_or_default())
    }

    /// A batch's object of each of its calls.
    pub async fn links_of(&self, manifest: &str) -> io::Result<Links> {
        Ok(links(&self.paths(manifest).await?))
    }

    pub async fn remove_batch(&self, manifest: String) -> io::Result<()> {
        self.objects.remove(self.paths(&manifest).await?).await?;
        self.objects.remove(vec![manifest]).await
    }
}

type Object = (String, Vec<u8>);

/// A batch's objects for each call, and those for all calls in order.
fn divide(
    after: &str,
    last: &str,
    events: &[Event],
    latest: &Links,
) -> io::Result<(Vec<Object>, Vec<Object>)> {
    let (mut calls, mut of_all) = (BTreeMap::<&CallName, (Vec<u8>, u64)>::new(), Vec::new());
    let (day, mut piece_after) = (format!("{ALL}/{}", day_of(last)), after);
    let (mut piece, mut earliest_ms) = (Vec::new(), u64::MAX);
    for event in events {
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        let (lines, runs) = calls.entry(&event.call).or_default();
        lines.extend(&line);
        *runs += u64::from(Class::OF_RUNS.contains(&Class::of(event)));
        if !event.is_for_page() {
            piece.extend(line);
            earliest_ms = earliest_ms.min(event.time_ms);
        }
        if piece.len() >= PIECE_BYTES || event.id == last {
            of_all.push((
                Piece::new(&day, piece_after, &event.id, earliest_ms, "").path,
                gzip(&piece),
            ));
            (piece, earliest_ms, piece_after) = (Vec::new(), u64::MAX, &event.id);
        }
    }
    let object = |(call, (lines, runs)): (&CallName, (Vec<u8>, u64))| {
        // The latest may be of an earlier try at this very batch.
        let earlier = latest.get(call).into_iter().flat_map(|it| [&*it.last, &*it.previous]);
        let previous = earlier.filter(|&it| it <= after).max().unwrap_or_default();
        (Piece::new(&format!("{CALLS}/{call}"), after, last, runs, previous).path, gzip(&lines))
    };
    Ok((calls.into_iter().map(object).collect(), of_all))
}
