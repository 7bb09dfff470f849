//! Whose a take is.
//!
//! A camera chooses its take's number, and every viewer is told it, so the number proves nothing.
//! A camera also makes a secret for each take, and relays keep its hash. A relay that never knew a
//! take cannot refuse a second camera, so there can be *rivals*: copies with one number and
//! different owners. Rivals are never mixed. The number is a camera's own only once the other relays
//! have said that they know of no rival, which no clock bears on. Otherwise a reader has to choose.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::member::RelayId;

/// What a camera shows relays to prove that a take is its own.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakeSecret([u32; 4]);

impl TakeSecret {
    /// The secret that these random bytes make.
    pub fn new(random: &[u8]) -> Self {
        Self(digest("panorelay 1 take secrets", random))
    }
}

impl fmt::Debug for TakeSecret {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("TakeSecret(..)")
    }
}

/// Identifies a camera for one take. Knowing it is no help in posing as that camera.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CameraId([u32; 4]);

impl CameraId {
    /// The camera that shows these. One too old to have a secret is known by its token.
    pub fn of(secret: Option<TakeSecret>, token: &str) -> Self {
        Self(match secret {
            Some(TakeSecret(words)) => {
                digest("panorelay 1 cameras by secret", words.map(u32::to_be_bytes).as_flattened())
            }
            None => digest("panorelay 1 cameras by token", token.as_bytes()),
        })
    }
}

impl fmt::Display for CameraId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|word| write!(out, "{word:08x}"))
    }
}

impl FromStr for CameraId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_hex = text.len() == 32 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
        let number = u128::from_str_radix(text, 16).ok().filter(|_| is_hex);
        let number = number.ok_or("a camera is named by 32 hexadecimal digits")?;
        Ok(Self([96, 64, 32, 0].map(|shift| (number >> shift) as u32)))
    }
}

/// 128 bits, in numbers that every JSON parser holds exactly.
fn digest(context: &str, bytes: &[u8]) -> [u32; 4] {
    let hash = blake3::derive_key(context, bytes);
    std::array::from_fn(|word| u32::from_be_bytes(hash.as_chunks().0[word]))
}

/// Who may add to a take.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Owner {
    /// The manifest is the word of a relay too old to know of owners, which leaves them out.
    #[default]
    Unsaid,
    /// The take was recorded before takes had owners. No camera may add to it.
    Nobody,
    /// The camera that began it.
    Camera(Claim),
}

/// A camera's claim to a take's number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The camera.
    pub camera: CameraId,
    /// The two relays that learned of the claim first, each with when by its own calendar, in
    /// milliseconds since 1970, earliest first.
    pub seen: Vec<(u64, RelayId)>,
    /// Whether a relay has asked the take's witnesses or the archive, and none knew of a senior claim.
    #[serde(default)]
    pub is_cleared: bool,
    /// Whether a relay too old to know of owners has had the take, so that a copy without an owner
    /// is no rival.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unowned_copies: bool,
    /// Who has said that it knows of no rival.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Proof>,
    /// Whether the archive has the take under its number alone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_archived: bool,
    /// Whether the archive keeps the take under its camera's name, because it had no proof in time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_set_apart: bool,
    /// Whether the archive may have got the take when only the call's candidates had been asked.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_provisional: bool,
}

/// All but one of these relays knew of no rival. It takes two to save a frame, so none of them had saved any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proof {
    /// Those that rank first for the call, in a cluster too large to ask all.
    Candidates,
    /// Every member.
    All,
}

impl Claim {
    /// Whether it comes before others for a reason that no clock bears on.
    pub fn is_established(&self) -> bool {
        self.proof.is_some() || self.is_archived
    }

    /// Whether it may have gone to the archive before all members had been asked.
    pub fn went_early(&self) -> bool {
        self.is_set_apart || self.is_provisional
    }
}

/// Orders rivals: the least is the take. It holds whether the claim has yet to be cleared, which no
/// clock bears on, then how many sightings are lacking, the time of the later one,
/// and the camera, which breaks ties.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seniority(bool, usize, u64, CameraId);

impl Seniority {
    /// Established claims have these times, which come before any sighting's.
    const ARCHIVED_MS: u64 = 1;
    const PROVEN_MS: u64 = 2;

    /// Whether it comes before `other`. Of two that were merely cleared, neither does: only
    /// clocks order them.
    pub fn outranks(self, other: Self) -> bool {
        self < other && (self.2 <= Self::PROVEN_MS || other.0)
    }
}

/// The later of two sightings counts, so one relay's wrong clock neither ages a claim nor, once a
/// third relay has seen the claim, makes it younger.
const SIGHTINGS: usize = 2;

impl Owner {
    /// The claim of a camera, which no relay has seen yet.
    pub fn camera(camera: CameraId) -> Self {
        Self::Camera(Claim { camera, ..Claim::default() })
    }

    /// Its claim, if it is a camera.
    pub fn claim(&self) -> Option<&Claim> {
        match self {
            Self::Camera(claim) => Some(claim),
            Self::Unsaid | Self::Nobody => None,
        }
    }

    /// Whether it is within its limits.
    pub fn is_valid(&self) -> bool {
        self.claim().is_none_or(|claim| claim.seen.len() <= SIGHTINGS)
    }

    /// Whether copies with these owners are of different recordings.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Camera(one), Self::Camera(other)) => one.camera != other.camera,
            (Self::Camera(claim), Self::Nobody) | (Self::Nobody, Self::Camera(claim)) => {
                !claim.has_unowned_copies
            }
            _ => false,
        }
    }

    /// When relays first saw the take, in milliseconds since 1970.
    pub fn began_ms(&self) -> Option<u64> {
        Some(self.claim()?.seen.last()?.0)
    }

    /// Its place among rivals. No camera can make a take without an owner, so that comes first.
    pub fn seniority(&self) -> Seniority {
        let Some(claim) = self.claim() else { return Seniority::default() };
        let Claim { camera, ref seen, is_cleared, .. } = *claim;
        if claim.is_established() {
            let ms = if claim.is_archived { Seniority::ARCHIVED_MS } else { Seniority::PROVEN_MS };
            return Seniority(false, 0, ms, camera);
        }
        let ms = self.began_ms().unwrap_or(u64::MAX).max(Seniority::PROVEN_MS + 1);
        Seniority(!is_cleared, SIGHTINGS.saturating_sub(seen.len()), ms, camera)
    }

    /// Notes that a relay has learned of the take at this time of its calendar.
    pub fn add_sighting(&mut self, calendar_ms: u64, relay: RelayId) {
        let Self::Camera(Claim { seen, .. }) = self else { return };
        if seen.iter().all(|&(at_ms, by)| by != relay || calendar_ms < at_ms) {
            seen.retain(|&(_, by)| by != relay);
            seen.push((calendar_ms, relay));
            seen.sort_unstable();
            seen.truncate(SIGHTINGS);
        }
    }

    /// Notes that whoever should know of a senior claim has been asked.
    pub fn cleared(mut self) -> Self {
        if let Self::Camera(claim) = &mut self {
            claim.is_cleared = true;
        }
        self
    }

    /// Merges what a copy that is no rival says.
    pub fn merge(&mut self, other: &Self) {
        let is_unowned = |it: &Self| it.claim().is_none_or(|claim| claim.has_unowned_copies);
        let has_unowned_copies = is_unowned(self) || is_unowned(other);
        if self.claim().is_none() && *other != Self::Unsaid {
            *self = other.clone();
        }
        for &(at_ms, by) in other.claim().into_iter().flat_map(|claim| &claim.seen) {
            self.add_sighting(at_ms, by);
        }
        if let Self::Camera(claim) = self {
            claim.has_unowned_copies = has_unowned_copies;
            if let Some(other) = other.claim() {
                claim.is_cleared |= other.is_cleared;
                claim.proof = claim.proof.max(other.proof);
                claim.is_archived |= other.is_archived;
                claim.is_set_apart |= other.is_set_apart;
                claim.is_provisional |= other.is_provisional;
            }
        }
    }

    /// Notes that the archive has the take.
    pub fn archived(mut self) -> Self {
        if let Self::Camera(claim) = &mut self
            && !claim.is_set_apart
        {
            (claim.is_cleared, claim.is_archived) = (true, true);
        }
        self
    }

    /// Whether it went to the archive early, and has since been proven by all members.
    pub fn is_proven_late(&self) -> bool {
        self.claim().is_some_and(|claim| claim.went_early() && claim.proof == Some(Proof::All))
    }

    /// The camera under whose name the archive keeps the take, unless it does under the number alone.
    pub fn apart(&self) -> Option<CameraId> {
        self.claim().filter(|claim| claim.is_set_apart).map(|claim| claim.camera)
    }

    /// Settles an owner that is unsaid. Only the live word of an old relay may pass for any owner's:
    /// what such a relay once wrote is of a take that nobody owns.
    pub fn or_nobody(self) -> Self {
        if self == Self::Unsaid { Self::Nobody } else { self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(camera: &str, seen_ms: &[u64]) -> Owner {
        let mut owner = Owner::camera(CameraId::of(None, camera));
        (0..).zip(seen_ms).for_each(|(relay, &at_ms)| owner.add_sighting(at_ms, RelayId(relay)));
        owner
    }

    #[test]
    fn one_wrong_clock_does_not_put_a_later_claim_first() {
        let with_a_fast_clock = claim("first", &[9000, 1000, 1001]).seniority();
        assert!(with_a_fast_clock < claim("later", &[5, 2000]).seniority());
        assert!(with_a_fast_clock < claim("later", &[5]).seniority());
        assert!(Owner::Nobody.seniority() < with_a_fast_clock);
    }

    #[test]
    fn a_copy_without_an_owner_is_a_rival_unless_an_old_relay_has_had_the_take() {
        let mut owner = claim("camera", &[1]);
        assert!(owner.is_rival_of(&Owner::Nobody) && !owner.is_rival_of(&Owner::Unsaid));
        owner.merge(&Owner::Unsaid);
        assert!(!owner.is_rival_of(&Owner::Nobody) && owner.is_rival_of(&claim("other", &[1])));
    }
}
