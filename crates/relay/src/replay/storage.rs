//! What a shard asks of the cluster's recordings in order to play them, and what it is answered.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::unit::{Frame, TakeId, Track, Unit};

/// Names a recording.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordingName {
    /// Its call.
    pub call: CallName,
    /// Its id, or the number of any of its takes.
    pub id: TakeId,
    /// Whether that is a live call's take, which goes on in another recording if its own is deleted.
    pub is_live: bool,
}

/// One take of a recording, and where it can be had.
#[derive(Clone, Debug)]
pub struct StoredTake {
    /// What the catalog and the archive say of it.
    pub manifest: Manifest,
    /// Whether no camera will add to it.
    pub is_over: bool,
    /// The relays that answer and have frames of it.
    pub holders: Vec<RelayId>,
    /// Whether a disk may have a false frame of it, so that its copies must be compared.
    pub is_doubtful: bool,
}

/// Work that a shard's driver does for its replays.
#[derive(Clone, Debug)]
pub enum ReplayRequest {
    /// Looks a recording up, given its takes as they were last found. Answered by [`ReplayAnswer::Found`].
    Find(RecordingName, Vec<Arc<StoredTake>>),
    /// Reads those of these frames that exist. Answered by any [`ReplayAnswer::Units`], and then by
    /// [`ReplayAnswer::Read`].
    Read(Arc<StoredTake>, Range<Frame>),
}

/// What comes of a [`ReplayRequest`]. A read is named by its take and its first frame.
#[derive(Debug)]
pub enum ReplayAnswer {
    /// A recording's takes in order, or why they are not known. One that does not exist has none.
    Found(RecordingName, Result<Vec<Arc<StoredTake>>, String>),
    /// Some of what a read has found. The first says that it is done with the relay's own disk, and may be empty.
    Units(Key, Frame, TrackUnits),
    /// A read is over, with whether every holder has answered about the frames that it did not find.
    Read(Key, Frame, bool),
}

/// Units by their track, and then by their frame.
#[derive(Debug, Default)]
pub struct TrackUnits(pub(super) BTreeMap<Track, Vec<Arc<Unit>>>);

impl TrackUnits {
    pub(super) fn merge(&mut self, other: Self) {
        for (track, units) in other.0 {
            let known = self.0.entry(track).or_default();
            if known.is_empty() {
                *known = units;
            } else {
                known.extend(units);
                put_in_order(known);
            }
        }
    }
}

impl FromIterator<Arc<Unit>> for TrackUnits {
    fn from_iter<I: IntoIterator<Item = Arc<Unit>>>(units: I) -> Self {
        let mut tracks = BTreeMap::<Track, Vec<Arc<Unit>>>::new();
        for unit in units {
            tracks.entry(unit.header.track).or_default().push(unit);
        }
        tracks.values_mut().for_each(put_in_order);
        Self(tracks)
    }
}

fn put_in_order(units: &mut Vec<Arc<Unit>>) {
    units.sort_by_key(|unit| unit.header.frame);
    units.dedup_by_key(|unit| unit.header.frame);
}
