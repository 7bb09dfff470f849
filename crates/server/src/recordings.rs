//! Recordings as people think of them: one visit, however many takes it had.

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use panorelay_node::clock;
use panorelay_node::recording::operate;
use panorelay_node::tls::Trust;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_reader::{Age, Copies, Finding, Listing, Request, TakeName, Task};
use serde::Serialize;
use utoipa::ToSchema;

/// Takes of one call that are no further apart than this are one recording.
const MAX_PAUSE_MS: u64 = 5 * 60_000;

/// When the owner has ended a call, in milliseconds since 1970.
type EndsOf = dyn Fn(&CallName) -> Vec<u64> + Send + Sync;

/// A run of a call's takes.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct Recording {
    /// The call.
    #[schema(value_type = String)]
    pub call: CallName,
    /// The lowest of its takes' numbers, which is its camera's date in milliseconds since 1970.
    pub id: u64,
    /// All its takes, oldest first.
    #[schema(value_type = Vec<u64>)]
    pub takes: Vec<TakeId>,
    /// The same by their full names, each with its rank.
    #[serde(skip)]
    ranked: Vec<(u64, TakeName)>,
    /// When it began by the relays' wall clocks, in milliseconds since 1970.
    pub began_ms: u64,
    /// About when its last frame was captured, likewise.
    pub end_ms: u64,
    /// How long it plays for.
    pub seconds: f64,
    /// Whether every take is over, and no ingest is about to add to it from its spool.
    pub ended: bool,
    /// Whether every frame that was saved is known to be within reach, and none is stranded in a spool.
    pub whole: bool,
    /// Why it may have takes that are not listed.
    #[serde(skip)]
    pub doubt: Option<String>,
    /// Whether an ingest is about to add to it from its spool.
    #[serde(skip)]
    pub is_spooled: bool,
    /// How many frames its takes have settled. It grows whenever the recording does.
    #[serde(skip)]
    pub settled: u64,
    /// For how long all its cameras have surely been gone, and those that have not ended their takes.
    #[serde(skip)]
    quiet: Duration,
    #[serde(skip)]
    open_quiet: Option<Duration>,
    /// The takes that are not over, and that nothing will ever end.
    #[serde(skip)]
    stuck: Vec<TakeId>,
}

/// The recordings of some whole calls.
#[derive(Default)]
pub struct Page {
    /// By call, and then by time.
    pub recordings: Vec<Recording>,
    /// Whether those calls may have more, as when the archive is down.
    pub may_be_short: bool,
    /// The last of those calls, if others follow.
    pub next: Option<CallName>,
}

/// The recordings of a cluster. Every method blocks until the relays have answered.
#[derive(Clone)]
pub struct Recordings {
    /// Addresses of any relays.
    pub entries: Vec<SocketAddr>,
    /// Which relays to believe.
    pub trust: Trust,
    /// What gives the right to read them, or to delete them.
    pub token: String,
    ends_ms: Arc<EndsOf>,
}

impl Recordings {
    /// The recordings that `token` gives access to, through any of these relays.
    pub fn new(entries: Vec<SocketAddr>, trust: Trust, token: String) -> Self {
        Self { entries, trust, token, ends_ms: Arc::new(|_| Vec::new()) }
    }

    /// Has no recording go on past a time at which its call was ended, in milliseconds since 1970.
    pub fn split_at(self, ends_ms: impl Fn(&CallName) -> Vec<u64> + Send + Sync + 'static) -> Self {
        Self { ends_ms: Arc::new(ends_ms), ..self }
    }

    /// A page of about so many takes: of one `call`, or of the calls that come `after` one.
    pub fn page(
        &self,
        call: Option<&CallName>,
        after: Option<CallName>,
        takes: usize,
    ) -> io::Result<Page> {
        let request = Request { after, page_takes: takes, ..self.request(call, Task::List) };
        let listing = self.first_page(request)?;
        let (recordings, may_be_short) = (self.group(&listing), listing.may_hide_takes());
        Ok(Page { recordings, may_be_short, next: listing.next })
    }

    /// Those of one call.
    pub fn of_call(&self, call: &CallName) -> io::Result<Vec<Recording>> {
        Ok(self.group(&self.listing_of(call)?))
    }

    /// The takes of a call that have been deleted.
    pub fn deleted(&self, call: &CallName) -> io::Result<Vec<TakeName>> {
        let takes = self.listing_of(call)?.takes.into_iter();
        Ok(takes.filter(|(_, it)| it.manifest.deleted).map(|(key, _)| TakeName::of(&key)).collect())
    }

    /// Erases one for good. Every take is tried, since the rest would be listed under another id.
    /// It fails afterwards if there may be more.
    pub fn delete(&self, recording: &Recording) -> io::Result<()> {
        let outcomes =
            Vec::from_iter(recording.names().map(|it| self.delete_take(&recording.call, it)));
        outcomes.into_iter().collect::<io::Result<()>>()?;
        let left = |why| io::Error::other(format!("it is deleted, but a part may be left: {why}"));
        recording.doubt.as_ref().map(left).map_or(Ok(()), Err)
    }

    fn delete_take(&self, call: &CallName, TakeName { take, camera }: TakeName) -> io::Result<()> {
        let request =
            Request { take: Some(take), camera, ..self.request(Some(call), Task::Delete) };
        operate(request, self.trust.clone())?.try_for_each(|finding| finding.map(drop))
    }

    /// Erases those that ended longer ago than their call is to `keep` them, and tells `on_deleted` of each take. It fails
    /// afterwards if any that is so old may be left.
    pub fn expire(
        &self,
        keep: impl Fn(&CallName) -> Option<Duration>,
        mut on_deleted: impl FnMut(&Recording, TakeId),
    ) -> io::Result<()> {
        let (mut problems, mut doubt) = (Vec::new(), None);
        for listing in self.pages(self.request(None, Task::List))? {
            let mut listing = listing?;
            doubt = doubt.or(listing.doubt(None));
            // A take that is not listed may be the latest of its visit. No take is retired to an
            // archive that is one relay's alone.
            listing.has_other_archives = false;
            let mut recordings = self.group(&listing);
            recordings.retain(|recording| recording.doubt.is_none());
            let delete = |call: &CallName, take| self.delete_take(call, take);
            problems.extend(expire(&recordings, &keep, delete, &mut on_deleted));
        }
        problems.extend(doubt.map(|why| format!("old recordings may be left: {why}")));
        if problems.is_empty() { Ok(()) } else { Err(io::Error::other(problems.join("; "))) }
    }

    fn request(&self, call: Option<&CallName>, task: Task) -> Request {
        Request::new(self.entries.clone(), self.token.clone(), call.cloned(), task)
    }

    /// The pages of a listing. No call is split between two.
    fn pages(&self, request: Request) -> io::Result<impl Iterator<Item = io::Result<Listing>>> {
        let findings = operate(request, self.trust.clone())?;
        Ok(findings.filter_map(|finding| match finding {
            Ok(Finding::Listed(listing)) => Some(Ok(listing)),
            other => other.err().map(Err),
        }))
    }

    fn listing_of(&self, call: &CallName) -> io::Result<Listing> {
        self.first_page(self.request(Some(call), Task::List))
    }

    fn first_page(&self, request: Request) -> io::Result<Listing> {
        self.pages(Request { is_one_page: true, ..request })?
            .next()
            .ok_or(io::Error::other("the relays listed nothing"))?
    }

    fn group(&self, listing: &Listing) -> Vec<Recording> {
        recordings_in(listing, &*self.ends_ms)
    }
}

/// The recordings that a listing's takes make.
pub(crate) fn recordings_in(listing: &Listing, ends_ms: &EndsOf) -> Vec<Recording> {
    let own_ms = clock::calendar_ms();
    group(listing.kept().map(|it| Recording::of(listing, it, own_ms)).collect(), ends_ms)
}

/// Erases each take of the recordings that have expired. Returns why any that are so old are left.
fn expire(
    recordings: &[Recording],
    keep: impl Fn(&CallName) -> Option<Duration>,
    mut delete: impl FnMut(&CallName, TakeName) -> io::Result<()>,
    mut on_deleted: impl FnMut(&Recording, TakeId),
) -> Vec<String> {
    let mut problems = Vec::new();
    for recording in
        recordings.iter().filter(|it| keep(&it.call).is_some_and(|keep| it.quiet > keep))
    {
        let call = &recording.call;
        problems.extend(recording.stuck.iter().map(|TakeId(take)| {
            format!(
                "the visit of {call} take {take} is kept, since nothing says when that take ended: \
                 if its camera is gone, erase it with `recording delete {call} --take {take}`"
            )
        }));
        for name @ TakeName { take, .. } in recording.names().filter(|_| recording.ended) {
            match delete(call, name) {
                Ok(()) => on_deleted(recording, take),
                Err(error) => problems.push(format!("{call} take {}: {error}", take.0)),
            }
        }
    }
    problems
}

/// Joins single takes into recordings.
fn group(mut takes: Vec<Recording>, ends_ms: &EndsOf) -> Vec<Recording> {
    takes.sort_by_key(|take| (take.call.clone(), take.began_ms));
    let mut recordings = Vec::<Recording>::new();
    for next in takes {
        let follows = |last: &&mut Recording| {
            let mut ends_ms = ends_ms(&next.call).into_iter();
            last.call == next.call
                && next.began_ms <= last.end_ms.saturating_add(MAX_PAUSE_MS)
                && !ends_ms.any(|end_ms| (last.began_ms..next.began_ms).contains(&end_ms))
        };
        match recordings.last_mut().filter(follows) {
            Some(last) => last.add(next),
            None => recordings.push(next),
        }
    }
    recordings
}

impl Recording {
    /// Its takes by their full names, oldest first.
    pub fn names(&self) -> impl Iterator<Item = TakeName> {
        self.ranked.iter().map(|&(_, name)| name)
    }

    /// From the rank of its first take to that of its last.
    pub fn ranks(&self) -> RangeInclusive<u64> {
        self.ranked[0].0..=self.ranked[self.ranked.len() - 1].0
    }

    /// Whether a camera that has not ended its take was heard within this time.
    pub fn is_being_made(&self, within: Duration) -> bool {
        self.open_quiet.is_some_and(|quiet| quiet < within)
    }

    /// Takes in that spools have takes or streams of its call that began at these times. One that has added
    /// nothing for longer than a pause may last is stranded: its ingest is down, or cannot save.
    pub(crate) fn expect_input(&mut self, beginnings_ms: &[u64], ends_ms: &[u64]) {
        let near = self.began_ms.saturating_sub(MAX_PAUSE_MS)..=self.end_ms + MAX_PAUSE_MS;
        let is_own = |&time_ms: &u64| {
            let between = time_ms.min(self.began_ms)..time_ms.max(self.began_ms);
            let is_apart = ends_ms.iter().any(|end_ms| between.contains(end_ms));
            self.takes.contains(&TakeId(time_ms)) || (near.contains(&time_ms) && !is_apart)
        };
        if beginnings_ms.iter().any(is_own) {
            self.is_spooled = self.quiet < Duration::from_millis(MAX_PAUSE_MS);
            self.ended &= !self.is_spooled;
            self.whole &= self.is_spooled;
        }
    }

    fn of(listing: &Listing, copies: &Copies, own_ms: u64) -> Self {
        let (account, manifest) = (listing.expected(copies), &copies.manifest);
        let Age { began_ms, end_ms, quiet, is_over, is_stuck } = listing.age(copies, own_ms);
        let doubt = listing.doubt(Some(&manifest.call));
        Self {
            call: manifest.call.clone(),
            id: manifest.take.id.0,
            takes: vec![manifest.take.id],
            ranked: vec![(copies.rank(), TakeName::of(&manifest.key()))],
            began_ms,
            end_ms,
            seconds: account.present.len() as f64 / manifest.take.fps,
            ended: is_over,
            whole: account.is_whole() && doubt.is_none(),
            doubt,
            is_spooled: false,
            settled: manifest.settled.into(),
            quiet,
            open_quiet: (!is_over).then_some(quiet),
            stuck: Vec::from_iter(is_stuck.then_some(manifest.take.id)),
        }
    }

    fn add(&mut self, next: Self) {
        self.id = self.id.min(next.id);
        self.ranked.extend(next.ranked);
        self.ranked.sort();
        self.takes = self.names().map(|name| name.take).collect();
        self.stuck.extend(next.stuck);
        self.end_ms = self.end_ms.max(next.end_ms);
        self.seconds += next.seconds;
        self.ended &= next.ended;
        self.whole &= next.whole;
        self.settled += next.settled;
        self.quiet = self.quiet.min(next.quiet);
        self.open_quiet = self.open_quiet.into_iter().chain(next.open_quiet).min();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A take that ended a minute ago.
    fn take(id: u64) -> Recording {
        Recording {
            call: "hall".parse().unwrap(),
            id,
            takes: vec![TakeId(id)],
            ranked: vec![(id, TakeName::number(TakeId(id)))],
            began_ms: 0,
            end_ms: 0,
            seconds: 1.0,
            ended: true,
            whole: true,
            doubt: None,
            is_spooled: false,
            settled: 1,
            quiet: Duration::from_secs(60),
            open_quiet: None,
            stuck: Vec::new(),
        }
    }

    /// The takes that are said to be deleted if take 2 cannot be, and the problems.
    fn expired(recordings: &[Recording], keep_s: u64) -> (Vec<u64>, Vec<String>) {
        let mut deleted = Vec::new();
        let delete = |_: &CallName, name: TakeName| match name.take.0 {
            2 => Err(io::Error::other("no")),
            _ => Ok(()),
        };
        let keep = Duration::from_secs(keep_s);
        let problems = expire(recordings, |_| Some(keep), delete, |_, take| deleted.push(take.0));
        (deleted, problems)
    }

    #[test]
    fn a_visits_takes_are_in_order_although_relays_saw_the_later_one_first() {
        let mut visit = take(9);
        visit.add(take(5));
        assert_eq!(visit.takes, [TakeId(5), TakeId(9)]);
    }

    #[test]
    fn a_visits_takes_go_by_rank_although_the_cameras_clock_was_set_back() {
        let mut visit = take(9);
        visit.add(Recording { ranked: vec![(10, TakeName::number(TakeId(5)))], ..take(5) });
        assert_eq!((visit.id, visit.takes), (5, vec![TakeId(9), TakeId(5)]));
    }

    #[test]
    fn a_visit_that_its_owner_has_ended_is_not_joined_to_the_next() {
        let takes = || Vec::from([1, 2, 3].map(|id| Recording { began_ms: 1000 * id, ..take(id) }));
        let ids = |ends_ms: &EndsOf| Vec::from_iter(group(takes(), ends_ms).iter().map(|it| it.id));
        assert_eq!(ids(&|_| Vec::new()), [1]);
        assert_eq!(ids(&|_| vec![500, 2500]), [1, 3]);
    }

    #[test]
    fn input_in_a_spool_keeps_only_its_own_recording_open_and_then_marks_it_as_not_whole() {
        let marked = |time_ms, ends_ms: &[u64], quiet_s| {
            let mut recording = Recording { quiet: Duration::from_secs(quiet_s), ..take(1) };
            recording.expect_input(&[time_ms], ends_ms);
            (recording.ended, recording.whole)
        };
        assert_eq!([marked(900, &[], 60), marked(900, &[], 301)], [(false, true), (true, false)]);
        assert_eq!([marked(900, &[500], 60), marked(900_000, &[], 60)], [(true, true); 2]);
    }

    #[test]
    fn expiry_goes_on_after_an_error_and_names_all_that_it_has_deleted() {
        let mut visit = take(1);
        visit.add(take(2));
        assert_eq!(expired(&[visit, take(3)], 10), (vec![1, 3], vec!["hall take 2: no".into()]));
    }

    #[test]
    fn expiry_keeps_and_names_an_old_visit_with_a_take_that_nobody_can_end() {
        let mut visit = take(3);
        visit.add(Recording { ended: false, stuck: vec![TakeId(4)], ..take(4) });
        let visits = [visit, Recording { ended: false, ..take(5) }];
        assert_eq!(expired(&visits, 100), (vec![], vec![]));
        let (deleted, problems) = expired(&visits, 10);
        assert!(deleted.is_empty());
        assert!(
            matches!(&problems[..], [it] if it.contains("delete hall --take 4")),
            "{problems:?}"
        );
    }
}
