//! What an operator asks of the cluster's recordings, and what comes of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;

use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Archived, CameraId, Extent, Key, Manifest, RecordedFrame};
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::wire::Refusal;

use crate::account::Account;
use crate::listing::{Copies, Listing};
use crate::take_name::TakeName;

/// About how many takes a page has, unless fewer are asked for.
const PAGE_TAKES: usize = 250;

/// What to do, after the listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Nothing more.
    List,
    /// The same, from the catalog alone. It does not show where frames are, and costs the archive nothing.
    ListCatalog,
    /// Read one copy of each frame, apart from those that might be part of a payload.
    Fetch,
    /// The same, but ask every relay, and do without the catalog if it is out of reach.
    FetchPartial,
    /// The same again, with the frames that might be part of a payload.
    FetchUnconfirmed,
    /// Read every copy of each frame. A relay that finds its copy damaged has it replaced.
    Verify,
    /// Erase the takes for good.
    Delete,
}

impl Task {
    /// Whether it hands on frames.
    pub(crate) fn reads(self) -> bool {
        !matches!(self, Self::List | Self::ListCatalog | Self::Delete)
    }

    /// Whether it makes do with what can be had.
    pub(crate) fn is_partial(self) -> bool {
        matches!(self, Self::FetchPartial | Self::FetchUnconfirmed)
    }
}

/// What an operator asks for.
#[derive(Clone)]
pub struct Request {
    /// Addresses of any relays. One that answers is enough.
    pub entries: Vec<SocketAddr>,
    /// What gives the right.
    pub token: String,
    /// Only this call's takes.
    pub call: Option<CallName>,
    /// Only the calls that come after this one, as [`Listing::next`] names it.
    pub after: Option<CallName>,
    /// About how many takes each page is to have. At least one.
    pub page_takes: usize,
    /// Whether it ends with its first page.
    pub is_one_page: bool,
    /// Whether a listing waits for a date that two machines agree has come, without which no take is old.
    /// That of one call then has all else that an expiry needs too.
    pub needs_date: bool,
    /// What each deletion covers. By default that is a take which is named, and otherwise whole visits.
    pub extent: Option<Extent>,
    /// Only the takes of this number.
    pub take: Option<TakeId>,
    /// Only the takes of this camera. All zeros stands for the takes that name none.
    pub camera: Option<CameraId>,
    /// Only these takes, unless it is empty. A deletion is refused unless all of them can be deleted.
    pub named: BTreeSet<TakeName>,
    /// The order in which a read takes those names, if it matters. Each then has a [`Finding::Listed`] of its own.
    pub in_turn: Vec<TakeName>,
    /// Only these takes, unless it is empty, each with what its deletion covers. An expiry deletes them so: it passes
    /// over those that are not listed, and goes on after those that cannot be deleted.
    pub expiring: BTreeMap<TakeName, Extent>,
    /// The frames of each that a read is for.
    pub frames: Range<Frame>,
    /// What to do with them.
    pub task: Task,
}

impl Request {
    /// A request about every take of a call, or of all calls.
    pub fn new(
        entries: Vec<SocketAddr>,
        token: String,
        call: Option<CallName>,
        task: Task,
    ) -> Self {
        Self {
            entries,
            token,
            call,
            after: None,
            page_takes: PAGE_TAKES,
            is_one_page: false,
            needs_date: false,
            extent: None,
            take: None,
            camera: None,
            named: BTreeSet::new(),
            in_turn: Vec::new(),
            expiring: BTreeMap::new(),
            frames: 0..Frame::MAX,
            task,
        }
    }

    /// What the deletion of a take covers.
    pub(crate) fn extent_of(&self, key: &Key) -> Extent {
        self.expiry_of(key).unwrap_or(self.extent())
    }

    fn expiry_of(&self, key: &Key) -> Option<Extent> {
        let names = [TakeName::of(key), TakeName::number(key.take)];
        names.iter().find_map(|it| self.expiring.get(it)).copied()
    }

    /// What each of its deletions covers, unless it is an expiry.
    pub fn extent(&self) -> Extent {
        let is_narrow = self.take.is_some() || self.camera.is_some() || !self.named.is_empty();
        self.extent.unwrap_or(if is_narrow { Extent::Take } else { Extent::Visit })
    }

    /// Whether it deletes something that a camera may be saving to. An expiry has its own rules, and a note no camera.
    pub(crate) fn must_spare_cameras(&self) -> bool {
        self.task == Task::Delete
            && self.expiring.is_empty()
            && !matches!(self.extent(), Extent::Known { .. })
            && !self.call.as_ref().is_some_and(CallName::is_notebook)
    }

    /// Whether it deletes a whole call, whose stream a front may be recording. Takes that are named leave a stream
    /// alone, or are those of a visit that the caller knows to be over.
    pub(crate) fn must_spare_fronts(&self) -> bool {
        self.must_spare_cameras() && self.extent.is_none() && self.extent() == Extent::Visit
    }

    /// Whether it is about this take of its calls.
    pub(crate) fn has(&self, key: &Key) -> bool {
        let names = [TakeName::of(key), TakeName::number(key.take)];
        self.take.is_none_or(|take| take == key.take)
            && self.camera.is_none_or(|camera| camera == key.camera.unwrap_or_default())
            && (self.named.is_empty() || names.iter().any(|it| self.named.contains(it)))
            && (self.expiring.is_empty() || self.expiry_of(key).is_some())
    }

    /// The key after which its first page begins.
    pub fn cursor(&self) -> Option<Key> {
        self.after.as_ref().map(|call| Key::of_call(call).into_inner().1)
    }

    /// Whether it is about one take. In a notebook, a number alone stands for all the notes on a take.
    fn names_one_take(&self) -> bool {
        let is_of_notes = self.call.as_ref().is_some_and(CallName::is_notebook);
        self.take.is_some() && (!is_of_notes || self.camera.is_some() || !self.named.is_empty())
    }
}

/// The takes that a read has yet to come to, all from one listing, since that costs as much as their call has takes.
#[derive(Default)]
pub(crate) struct Turns {
    names: VecDeque<TakeName>,
    takes: BTreeMap<Key, Copies>,
    /// All else that the listing says.
    rest: Listing,
}

impl Turns {
    pub fn new(request: &Request, mut rest: Listing) -> Self {
        Self { names: request.in_turn.clone().into(), takes: std::mem::take(&mut rest.takes), rest }
    }

    /// The listing that a request about the next name alone would have had.
    pub fn next(&mut self, request: &Request) -> Option<Listing> {
        let (TakeName { take, camera }, call) = (self.names.pop_front()?, request.call.as_ref()?);
        let of_number = self.takes.range(Key::of_number(call, take));
        let mut listing = self.rest.clone();
        listing.takes = of_number.map(|(key, it)| (key.clone(), it.clone())).collect();
        let all = Request::new(Vec::new(), String::new(), Some(call.clone()), request.task);
        listing.narrow(&Request { take: Some(take), camera, ..all });
        Some(listing)
    }
}

impl Listing {
    /// Keeps only the takes that a request is about, once they have learned from the others.
    pub(crate) fn narrow(&mut self, request: &Request) {
        self.anticipate_catalog();
        self.takes.retain(|key, _| request.has(key));
        // No later state of the catalog has more of a take that its camera has ended.
        let is_final = |it: &Copies| it.manifest.is_ended_by_camera();
        if request.names_one_take() && !self.takes.is_empty() && self.takes.values().all(is_final) {
            self.catalog_doubt = None;
        }
        // Where a damaged take's path names no camera, it may be any.
        let cameras = |key: &Key| {
            let (take, own) = (key.take, key.camera);
            let named = request.named.iter().chain(request.expiring.keys());
            let named = named.filter(move |it| it.take == take).map(|it| it.camera);
            named.chain([request.camera]).map(move |camera| own.or(camera))
        };
        self.damaged
            .retain(|key| cameras(key).any(|camera| request.has(&Key { camera, ..key.clone() })));
    }
}

/// What comes of a request, in this order: a page of the listing, each of its takes in turn, and then
/// the next page. A call's takes are all on one page.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "few are ever waiting")]
pub enum Finding {
    /// A page of takes.
    Listed(Listing),
    /// The frames that follow are of this take.
    Take(Manifest),
    /// The next frame that any relay could supply, with good checksums.
    Frame {
        /// The frame.
        frame: RecordedFrame,
        /// Whether all its chains are whole. If not, later frames may still need some of it.
        decodable: bool,
    },
    /// A take has been read.
    Read(Account),
    /// A take's tombstone is in the catalog, and in the archive or on two disks.
    Deleted {
        /// The take.
        key: Key,
        /// Holders that did not answer. They learn of it from the catalog.
        pending: Vec<RelayId>,
    },
}

/// Why a request came to nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    /// None of the entries answered.
    #[error("no relay answered")]
    NoAnswer,
    /// A relay said no.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// No relay could read the catalog.
    #[error("cannot read the catalog: {0} (`fetch` and `export` do without it, with --partial)")]
    NoCatalog(String),
    /// A camera is still saving to a take, so nothing was deleted.
    #[error(
        "nothing is deleted, since {0} is still being recorded: stop its camera or end the call first, \
         or name the other takes with --take"
    )]
    StillRecorded(Key),
    /// A holder of a take that has not ended is silent, so nothing was deleted.
    #[error(
        "nothing is deleted, since relay {1} does not answer, and may be recording {0}: try again when it \
         does, or once the take has been silent for two minutes"
    )]
    MayBeRecorded(Key, RelayId),
    /// One of the takes that were named is not listed, so nothing was deleted.
    #[error("nothing is deleted, since take {0} is not listed")]
    Unlisted(TakeName),
    /// The catalog has refused a tombstone, which would have erased more than was listed.
    #[error("{0} is not deleted, since a camera has begun to add to its recording")]
    Resumed(Key),
    /// No relay could put a tombstone into the catalog.
    #[error("the catalog did not confirm the deletion of {0}: {1}")]
    NotDeleted(Key, String),
    /// Too few disks have a tombstone for it to outlast the loss of the catalog.
    #[error("too few relays confirmed the deletion of {0}: run it again when more are up")]
    DeletionUnsafe(Key),
    /// The relays have deleted a take, and the archive has not.
    #[error(
        "{0} is deleted, but the archive did not answer: the relays erase it there when it does"
    )]
    ArchiveNotErased(Key),
    /// The archive has erased a take, and its bucket can undo that.
    #[error("{0} is deleted, but {why}", why = Archived::RESTORABLE)]
    Restorable(Key),
    /// The relays have deleted a take whose frames they had archived, and that their present archive did not have.
    #[error(
        "{0} is deleted, but its frames went to an archive that is not the relays' present one, or that \
         one has lost them: if there is another, erase them there, with `recording delete --archive`"
    )]
    ArchivedElsewhere(Key),
    /// An expiry has failed for each of these takes.
    #[error("{}", summary(.0))]
    NotExpired(Vec<AdminError>),
}

fn summary(errors: &[AdminError]) -> String {
    let (first, rest) = errors.split_at(errors.len().min(10));
    let rest = (!rest.is_empty()).then(|| format!("likewise {} more takes", rest.len()));
    Vec::from_iter(first.iter().map(ToString::to_string).chain(rest)).join("; ")
}

impl AdminError {
    /// Whether a deletion has been refused for the sake of a camera.
    pub fn is_for_camera(&self) -> bool {
        matches!(self, Self::StillRecorded(_) | Self::MayBeRecorded(..) | Self::Resumed(_))
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::recording::Found;
    use panorelay_proto::sample;

    use super::*;

    #[test]
    fn a_whole_note_does_not_end_the_doubt_about_the_other_notes_on_its_take() {
        let hall: CallName = "hall".parse().unwrap();
        for (call, stays) in [(hall.notebook(), true), (hall, false)] {
            let mut manifest = Manifest::new(call.clone(), sample::take());
            manifest.saved = (0..3).into();
            manifest.close(3);
            let all = Request::new(Vec::new(), String::new(), Some(call), Task::Fetch);
            let request = Request { take: Some(manifest.take.id), ..all };
            let mut listing = Listing::default();
            let (copies, uncertainty, has_camera, has_writer) = Default::default();
            listing.add_from_catalog(Found {
                manifest,
                copies,
                uncertainty,
                has_camera,
                has_writer,
            });
            listing.catalog_doubt = Some("it was rebuilt".into());
            listing.narrow(&request);
            assert_eq!(listing.may_hide_takes(), stays);
        }
    }
}
