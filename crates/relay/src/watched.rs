//! What a call's viewers are being sent and may want, summed from shards and relays on its way to the camera.

use panorelay_proto::sphere::Layout;
use panorelay_proto::unit::{Track, Tracks};
use panorelay_proto::wire::Message;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Watched {
    /// The tracks that any viewer is being sent.
    pub tracks: Tracks,
    /// By tile, how many viewers are being sent it at any level. Zeros at the end are left out.
    viewers: Vec<u32>,
    /// The tracks above the low level that any viewer may soon want. The camera need not encode others.
    pub wanted: Tracks,
    /// Whether the viewers are below a second home that is cut off from the ingest. Only a camera is told that.
    pub is_stranded: bool,
}

impl Watched {
    /// What a [`Message::Watched`] says. Any other message says that nothing is watched.
    pub fn from_message(message: Message) -> Self {
        let Message::Watched { tracks, mut viewers, wanted, .. } = message else {
            return Self::default();
        };
        viewers.truncate(Layout::MAX_TILES);
        let (tracks, wanted) = (tracks.into_iter().collect(), wanted.into_iter().collect());
        Self { tracks, viewers, wanted, is_stranded: false }
    }

    /// Whether it has a track that `told` lacks. That goes upstream at once.
    pub fn has_outgrown(&self, told: &Self) -> bool {
        self.tracks.without(&told.tracks) != Tracks::default()
            || self.wanted.without(&told.wanted) != Tracks::default()
    }

    /// Counts one viewer, which is being sent `tracks`.
    pub fn add_viewer(&mut self, tracks: impl Iterator<Item = Track>) {
        let mut is_counted = [false; Layout::MAX_TILES];
        for track in tracks {
            self.tracks.insert(track);
            if let Some((tile, _)) = track.tile()
                && !std::mem::replace(&mut is_counted[tile.index()], true)
            {
                self.add(tile.index(), 1);
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.tracks.merge(&other.tracks);
        self.wanted.merge(&other.wanted);
        for (tile, &viewers) in other.viewers.iter().enumerate() {
            self.add(tile, viewers);
        }
    }

    pub fn to_message(&self, keyframes_from: panorelay_proto::unit::Frame) -> Message {
        Message::Watched {
            keyframes_from,
            stranded: self.is_stranded,
            tracks: self.tracks.to_vec(),
            viewers: self.viewers.clone(),
            wanted: self.wanted.to_vec(),
        }
    }

    fn add(&mut self, tile: usize, viewers: u32) {
        if self.viewers.len() <= tile {
            self.viewers.resize(tile + 1, 0);
        }
        self.viewers[tile] = self.viewers[tile].saturating_add(viewers);
    }
}
