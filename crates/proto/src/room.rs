//! Who is in a call, who may speak, and where people look.
//!
//! All of it is soft state. Each shard describes its own viewers, each home merges those parts, and
//! every relay takes the union of what the two homes say. So no failure of one relay loses anybody.

mod order;

use std::cmp::Reverse;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::order::Order;
use crate::member::RelayId;
use crate::sphere::Gaze;
use crate::unit::TakeId;

/// In a call of up to so many viewers, each is listed and can see where the others look.
pub const SMALL_CALL: u32 = 40;
/// The most participants that are listed.
pub const MAX_LISTED: usize = 64;
/// The longest name.
pub const MAX_NAME_CHARS: usize = 32;
/// The columns and rows of the heat map, which is equirectangular.
pub const HEAT_GRID: [usize; 2] = [24, 12];

/// One person in a call: the number of their seat. It stays the same when they change relay.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ParticipantId(pub u64);

impl ParticipantId {
    /// The author of what is decided by a token that may administer the call. No seat has this number.
    pub const OWNER: Self = Self(0);
    /// The highest. JavaScript's numbers hold it exactly.
    pub const MAX: Self = Self((1 << 48) - 1);

    /// Enough of it to tell the people in a small call apart.
    pub fn short(self) -> i32 {
        (self.0 % 10_000_000) as i32
    }
}

/// 20 ms of somebody's voice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Voice {
    /// The speaker.
    pub from: ParticipantId,
    /// When it was spoken, in steps of 20 ms on the speaker's clock.
    pub index: u32,
    /// Mono Opus.
    pub packet: Bytes,
}

/// What a participant may do. Each role includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Listen, and raise a hand.
    #[default]
    Listener,
    /// Speak and point.
    Speaker,
    /// Turn everyone to a spot, see the heat map, and make [`Ruling`]s.
    Guide,
}

/// What a viewer says of itself. One that says nothing is listed without a name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Presence {
    /// What others see it called. Plain text, cut to [`MAX_NAME_CHARS`].
    #[serde(skip_serializing_if = "is_default")]
    pub name: String,
    /// Whether the viewer acts as the guide, if its token allows that.
    #[serde(skip_serializing_if = "is_default")]
    pub guide: bool,
    /// Whether its hand is raised.
    #[serde(skip_serializing_if = "is_default")]
    pub hand: bool,
    /// Whether its microphone is on.
    #[serde(skip_serializing_if = "is_default")]
    pub microphone: bool,
    /// Whether the viewer wants voices on this connection although it takes no video on it.
    #[serde(skip_serializing_if = "is_default")]
    pub listening: bool,
    /// Whether it can read voices that come in bundles.
    #[serde(skip_serializing_if = "is_default")]
    pub bundles: bool,
}

impl Presence {
    /// Leaves only what may be shown of its name.
    pub fn tidy(&mut self) {
        self.name = self.name.chars().filter(|it| !it.is_control()).take(MAX_NAME_CHARS).collect();
    }
}

/// One entry of the list of participants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Participant {
    /// Who it is.
    pub id: ParticipantId,
    /// From its [`Presence`].
    pub name: String,
    /// What its token and the guide's rulings allow it.
    pub role: Role,
    /// Whether its hand is raised.
    pub hand: bool,
    /// Whether its microphone is on.
    pub microphone: bool,
    /// The yaw and pitch of its gaze in degrees, in a small call.
    pub gaze: Option<[i16; 2]>,
    /// Whether it has gone back in the recording, and so neither sees nor hears the present.
    #[serde(default, skip_serializing_if = "is_default")]
    pub back: bool,
}

/// What a guide has decided about one participant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ruling {
    /// The participant may speak, whatever their token says.
    Allowed,
    /// The participant may not speak.
    Muted,
    /// The participant may come in: past the present lock, and although it was removed.
    Admitted,
    /// The participant is put out of the call, or its knock is declined.
    Removed,
}

/// A guide's own count of its decisions: a random number for its page, and one that grows with each.
/// A relay may read a decision long after it was made, so only this tells which is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn(pub u32, pub u32);

/// A reading of the clock that the relays of a call share, which orders decisions that were made on
/// two sides of a cut. Their own wall clocks may differ by minutes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    /// Milliseconds since 1970, by the wall clock of the relay that started the clock.
    pub now_ms: u64,
    /// How long the clock has run. Of two clocks, the older stands.
    pub age_ms: u64,
}

/// One seat, as a guide is shown it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Its number.
    pub id: ParticipantId,
    /// The name that its viewer last gave, if that is known.
    pub name: String,
    /// Where its viewer is.
    pub state: SeatState,
    /// Whether a guide has muted it.
    pub muted: bool,
}

/// Where the viewer of a [`Seat`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SeatState {
    /// In the call.
    Here,
    /// Not connected, and free to come back.
    Away,
    /// Asking to be let in.
    Knocking,
    /// Put out by a guide.
    Removed,
}

/// What everyone in a call is told of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallMarks {
    /// Whether pictures and voices are being recorded.
    pub recorded: bool,
    /// Whether newcomers must knock.
    pub locked: bool,
    /// Whether the take has had pictures, and its camera has fallen silent without finishing it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub interrupted: bool,
}

/// One seat, as the owner of a call is shown it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupant {
    /// Its number, its viewer's own choice of name, and how it stands.
    pub seat: Seat,
    /// The viewer that its token names, if any.
    pub viewer: Option<String>,
    /// The most that its token allows.
    pub role: Role,
    /// Whether it takes video at the relay that says so.
    pub is_fed: bool,
}

/// What the owner of a call is told of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallState {
    /// Whether newcomers must knock.
    pub locked: bool,
    /// Whether it has been ended, and not opened again.
    pub ended: bool,
    /// As [`RoomView::pending`].
    pub pending: bool,
    /// Whether the order was a ruling that the run had no room for.
    #[serde(default, skip_serializing_if = "is_default")]
    pub saturated: bool,
    /// Whether it was not carried out, since something else has been decided [after](Order::After) it was given.
    #[serde(default, skip_serializing_if = "is_default")]
    pub overtaken: bool,
}

/// What one shard, one relay or one home knows of the people in a call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomState {
    /// How many are watching.
    pub audience: u32,
    /// Some of those, so that one who watches on many connections counts once. It names all in a small call.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub watchers: Vec<ParticipantId>,
    /// How many look at each cell of [`HEAT_GRID`], row by row. Empty in a small call.
    pub heat: Vec<u32>,
    /// The listed participants: guides, then speakers, then raised hands, then the rest.
    pub participants: Vec<Participant>,
    /// The homes that pass no voices to the camera of a recorded take, since they do not hear it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub without_camera: Vec<(TakeId, RelayId)>,
}

impl RoomState {
    /// Whether anybody uses the room. One that is unused causes no traffic. A tour's never rests again, although
    /// it may list nobody, since each relay would then take it for a small call.
    pub fn is_in_use(&self) -> bool {
        self.is_large() || !self.participants.is_empty()
    }

    /// Whether the call is too large to list everyone.
    pub fn is_large(&self) -> bool {
        self.audience > SMALL_CALL
    }

    /// Whether it is within the protocol's limits. Checked wherever one arrives from the network.
    pub fn is_valid(&self) -> bool {
        [0, HEAT_GRID[0] * HEAT_GRID[1]].contains(&self.heat.len())
            && self.watchers.len() <= SMALL_CALL as usize
            && self.participants.len() <= MAX_LISTED
            && self.without_camera.len() <= 2
            && self.participants.iter().all(|it| it.name.chars().count() <= MAX_NAME_CHARS)
    }

    /// Counts one gaze in the heat map.
    pub fn add_heat(&mut self, gaze: Gaze) {
        let [columns, rows] = HEAT_GRID;
        let cell = |share: f32, cells: usize| ((share * cells as f32) as usize).min(cells - 1);
        let (across, down) = (0.5 + gaze.yaw_deg / 360.0, 0.5 - gaze.pitch_deg / 180.0);
        self.heat.resize(columns * rows, 0);
        self.heat[cell(down, rows) * columns + cell(across, columns)] += 1;
    }

    /// Counts a viewer that is watching, unless it is among the watchers.
    pub fn add_watcher(&mut self, id: ParticipantId) {
        if !self.watchers.contains(&id) {
            self.audience = self.audience.saturating_add(1);
            if !self.is_large() {
                self.watchers.push(id);
            }
        }
    }

    /// Adds the viewers on other connections, such as another shard's.
    pub fn add(&mut self, other: &Self) {
        other.watchers.iter().for_each(|&id| self.add_watcher(id));
        let unnamed = other.audience.saturating_sub(other.watchers.len() as u32);
        self.audience = self.audience.saturating_add(unnamed);
        self.heat.resize(self.heat.len().max(other.heat.len()), 0);
        for (sum, count) in self.heat.iter_mut().zip(&other.heat) {
            *sum = sum.saturating_add(*count);
        }
        self.list(&other.participants);
    }

    /// Merges another view of the same viewers, such as the other home's.
    pub fn union(&mut self, other: &Self) {
        if other.audience > self.audience {
            self.audience = other.audience;
            self.heat.clone_from(&other.heat);
        }
        self.list(&other.participants);
        other.without_camera.iter().for_each(|&home| self.add_without_camera(home));
    }

    /// Names one of the two homes as being without the camera of a take.
    pub fn add_without_camera(&mut self, home: (TakeId, RelayId)) {
        if self.without_camera.len() < 2 && !self.without_camera.contains(&home) {
            self.without_camera.push(home);
        }
    }

    /// Lists more participants, each once. A viewer is on two relays, and only its edge has its gaze.
    pub fn list(&mut self, more: &[Participant]) {
        let all = &mut self.participants;
        all.extend_from_slice(more);
        // A connection is listed without a name until its presence has come.
        let is_bare = |it: &Participant| it.name.is_empty() && it.role < Role::Guide;
        all.sort_by_key(|it| (it.id, is_bare(it), it.gaze.is_none()));
        all.dedup_by_key(|it| it.id);
        // Those who have once been let speak may be many, and must not hide who asks to now.
        let rank =
            |it: &Participant| Reverse((it.role == Role::Guide, it.microphone, it.hand, it.role));
        if all.len() > MAX_LISTED {
            // Idle connections must not crowd out those who watch a small call.
            all.sort_by_key(|it| (it.role < Role::Guide, it.gaze.is_none(), rank(it)));
            all.truncate(MAX_LISTED);
        }
        all.sort_by_key(|it| (rank(it), it.id));
    }
}

/// What one viewer knows of the room.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RoomView {
    /// Which participant the viewer is.
    pub you: ParticipantId,
    /// What it may do.
    pub role: Role,
    /// Whether a guide has muted it.
    pub muted: bool,
    /// Whether newcomers are kept out, unless their token names them or is a guide's.
    pub locked: bool,
    /// For a guide: whether the call takes no ruling on anyone who has none yet.
    pub saturated: bool,
    /// For a guide: whether the camera's relays or the catalog have yet to confirm a decision, which
    /// may not hold so long.
    pub pending: bool,
    /// How many are watching; to two digits in a large call, unless the viewer is a guide.
    pub audience: u32,
    /// Everyone in a small call. In a large one guides, those who speak or point or have been
    /// let speak, and for a guide the raised hands too.
    pub participants: Vec<Participant>,
    /// [`RoomState::heat`], for a guide.
    pub heat: Vec<u32>,
    /// For a guide: the first of those who ask to be let in.
    pub knocking: Vec<Seat>,
    /// For a guide: how many ask.
    pub knocks: u32,
}

/// What a relay tells a viewer when its [`RoomView`] has changed. Gazes change all the time, and
/// the list is ten times their size, so it is sent only when something else in it has changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomUpdate {
    /// [`RoomView::you`].
    pub you: ParticipantId,
    /// [`RoomView::role`].
    pub role: Role,
    /// [`RoomView::muted`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub muted: bool,
    /// [`RoomView::locked`].
    pub locked: bool,
    /// [`RoomView::saturated`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub saturated: bool,
    /// [`RoomView::pending`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pending: bool,
    /// [`RoomView::audience`].
    pub audience: u32,
    /// [`RoomView::participants`] without their gazes, unless they are as in the last update.
    pub participants: Option<Vec<Participant>>,
    /// For each participant that has a gaze: its [`ParticipantId::short`], its yaw and its pitch.
    pub gazes: Vec<[i32; 3]>,
    /// [`RoomView::heat`].
    pub heat: Vec<u32>,
    /// [`RoomView::knocking`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub knocking: Vec<Seat>,
    /// [`RoomView::knocks`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub knocks: u32,
}

impl RoomUpdate {
    /// The view that it describes. `listed` is the viewer's list, which it brings up to date.
    pub fn into_view(self, listed: &mut Vec<Participant>) -> RoomView {
        if let Some(participants) = self.participants {
            *listed = participants;
        }
        for participant in listed.iter_mut() {
            let gaze = self.gazes.iter().find(|[id, ..]| *id == participant.id.short());
            participant.gaze = gaze.map(|&[_, yaw, pitch]| [yaw as i16, pitch as i16]);
        }
        RoomView {
            you: self.you,
            role: self.role,
            muted: self.muted,
            locked: self.locked,
            saturated: self.saturated,
            pending: self.pending,
            audience: self.audience,
            heat: self.heat,
            knocking: self.knocking,
            knocks: self.knocks,
            participants: listed.clone(),
        }
    }
}

/// Whether a field can be left out of JSON.
pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn part(id: u64, gaze: Option<[i16; 2]>) -> RoomState {
        let (id, name, role) = (ParticipantId(id), String::new(), Role::Speaker);
        let participant =
            Participant { id, name, role, hand: false, microphone: false, gaze, back: false };
        let audience = gaze.is_some().into();
        RoomState { audience, participants: vec![participant], ..RoomState::default() }
    }

    #[test]
    fn a_viewer_on_two_relays_is_listed_and_counted_once_with_its_edges_gaze() {
        let mut home = part(1, None);
        home.add(&part(1, Some([30, 0])));
        assert_eq!(home, part(1, Some([30, 0])));
        home.union(&home.clone());
        assert_eq!(home, part(1, Some([30, 0])));
    }

    #[test]
    fn a_raised_hand_is_listed_before_those_who_may_speak_and_are_silent() {
        let mut room = RoomState::default();
        (0..MAX_LISTED as u64).for_each(|id| room.add(&part(id, None)));
        let silent = part(100, None).participants.remove(0);
        let asker = Participant { role: Role::Listener, hand: true, ..silent };
        room.list(std::slice::from_ref(&asker));
        assert!(room.participants.len() == MAX_LISTED && room.participants.contains(&asker));
    }
}
