//! How much of a shard's time one message may take, by what its sender has shown itself to be.

use panorelay_proto::wire::{Malformed, Message};

/// The longest first message, token included. It is also the receive window until that is accepted.
pub(super) const MAX_HELLO_BYTES: u32 = 16 << 10;
/// A whole catalog of 256 tiles has under 50 KiB.
const MAX_CAMERA_BYTES: u32 = 64 << 10;
/// Parsing takes time for each JSON value far more than for each byte. The most that a viewer has
/// reason to send is a snapshot's 256 tiles.
const MAX_SHORT_VALUES: usize = 320;

/// What a peer has claimed to be. The machine closes a connection whose claim is false, before
/// anything more of it is read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Standing {
    /// It has sent no message yet.
    Stranger,
    /// A viewer has nothing long to say, so it keeps a stranger's limits.
    Viewer,
    Camera,
    /// A relay, a recorder's client, or whoever was dialled.
    #[default]
    Trusted,
}

impl Standing {
    /// As [`Message::decode`], but what would be dear to parse is refused unread.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Option<(Message, usize)>, Malformed> {
        let Some((len, rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let len = u32::from_be_bytes(*len);
        if (self.is_short() && len > MAX_HELLO_BYTES)
            || (*self == Self::Camera && len > MAX_CAMERA_BYTES)
        {
            return Err(Malformed("length of message"));
        }
        if self.is_short() && rest.get(..len as usize).is_some_and(has_too_many_values) {
            return Err(Malformed("message: too many values"));
        }
        let decoded = Message::decode(bytes)?;
        if let (Self::Stranger, Some((first, _))) = (*self, &decoded) {
            *self = match first {
                Message::Join { .. } => Self::Viewer,
                Message::Publish { .. } => Self::Camera,
                _ => Self::Trusted,
            };
        }
        Ok(decoded)
    }

    /// Whether its messages must fit [`MAX_HELLO_BYTES`].
    pub fn is_short(self) -> bool {
        matches!(self, Self::Stranger | Self::Viewer)
    }
}

/// Every value but the outermost follows one of these bytes. Those inside strings count too, but
/// no honest string has many.
fn has_too_many_values(json: &[u8]) -> bool {
    json.iter().filter(|byte| matches!(byte, b',' | b'[' | b'{')).count() > MAX_SHORT_VALUES
}

#[cfg(test)]
mod tests {
    use panorelay_proto::access::{Open, Pass, Terms, Ticket, ViewerId};
    use panorelay_proto::catalog::{CatalogUpdate, TrackInfo};
    use panorelay_proto::decisions::{Decision, Decisions};
    use panorelay_proto::room::{ParticipantId, Presence, Role, Ruling, Turn};
    use panorelay_proto::unit::{Frame, TakeId, Track};
    use panorelay_proto::units::Rate;
    use panorelay_proto::wire::{Hello, SnapshotRequest};

    use super::*;

    fn passes(mut standing: Standing, message: &Message) -> bool {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        standing.decode(&bytes).is_ok()
    }

    #[test]
    fn the_longest_honest_messages_pass() {
        let snapshot = SnapshotRequest { frame: Frame::MAX, tiles: (0..=255).collect() };
        assert!(passes(Standing::Viewer, &Message::Snapshot(snapshot)));
        let (frames, bitrate) = (1 << 30..1 << 31, Rate::mbps(500.0));
        let info = TrackInfo { frames, bitrate, mse: Some(12_345.67), size: Some([16_384; 2]) };
        let catalog = CatalogUpdate {
            original: None,
            take: TakeId(1 << 52),
            version: u32::MAX,
            uplink: Rate::UNLIMITED,
            tracks: (0..770).map(|track| (Track(track), info.clone())).collect(),
            base_mse: Some(vec![1.0 / 30_000.0; 256]),
        };
        assert!(passes(Standing::Camera, &Message::Catalog(Box::new(catalog))));
    }

    #[test]
    fn a_ticket_with_all_its_rulings_and_seats_passes_beside_the_longest_token() {
        let (ms, take) = (1 << 42, Some(TakeId(u64::MAX - 1)));
        let guide @ (bearer, _) = (ParticipantId::MAX, Some(Turn(u32::MAX, u32::MAX)));
        let mut all = Decisions::default().reopening(take, ms).after_idle();
        let seats = || (0..300).map(|it| ParticipantId(bearer.0 - (it << 38)));
        for decision in seats()
            .map(|it| Decision::Rule(it, Ruling::Muted))
            .chain([Decision::Unlock, Decision::Lock])
        {
            all.adopt(&all.deciding(decision, guide, ms));
        }
        all.adopt(&Decisions::naming(all.lock().unwrap(), seats().collect()));
        let (role, decisions) = (Role::Guide, all.for_ticket(bearer, true));
        let [named, waiting, has_arrived, outlasts_link] = [true; 4];
        // Only a guide has the rulings, which take more room than the stays that it lacks.
        let stays = Default::default();
        let terms = Terms {
            referrer: Some(panorelay_proto::member::RelayId(u32::MAX)),
            stayed_ms: 1 << 43,
            role,
            named,
            waiting,
            has_arrived,
            outlasts_link,
            admission: Some([1 << 43; 2].into()),
            take,
            shown: vec![TakeId(u64::MAX); 8],
            tied: None,
            stays,
            decisions,
        };
        let mut hello = Hello::new(&"x".repeat(64).parse().unwrap(), &"x".repeat(4096));
        hello.newcomer =
            Some(Box::new(Presence { name: "🙂".repeat(32), ..Presence::default() }));
        let pass = Pass::new(&Open, ViewerId(u64::MAX), terms);
        let ticket = Some(Ticket::issue(&Open, &"hall".parse().unwrap(), "", &pass));
        assert!(passes(Standing::Stranger, &Message::Join { hello, ticket }));
    }
}
