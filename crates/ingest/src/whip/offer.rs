//! Answers a sender's offer (RFC 9725, section 4), or says what is wrong with it.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use str0m::change::SdpOffer;
use str0m::rtp::{Extension, ExtensionMap};
use str0m::{Candidate, Rtc, RtcConfig};

/// H.264's baseline, constrained baseline, main, high and constrained high profiles. Their level is 5.2, since some
/// browsers keep their pictures within the level of the answer.
const PROFILES: [u32; 5] = [BASELINE, CONSTRAINED_BASELINE, 0x4d_0034, 0x64_0034, 0x64_0c34];
const BASELINE: u32 = 0x42_0034;
const CONSTRAINED_BASELINE: u32 = 0x42_e034;
const PROFILE_KEY: &str = "profile-level-id=";
/// Sound is not sent again, so a missing packet is awaited only for as long as a network reorders.
const SOUND_REORDERING: Duration = Duration::from_millis(40);
/// A missing packet is given up once so many later pictures are whole. Until then viewers' picture stands still.
const HELD_PICTURES: usize = 10;

/// Why an offer is refused, for its sender to read.
#[derive(Debug, thiserror::Error)]
pub enum BadOffer {
    /// It is not SDP, or lacks what WebRTC needs.
    #[error("the offer cannot be read: {0:.200}")]
    Malformed(String),
    /// It offers what the ingest does not take.
    #[error("{0}")]
    Unsupported(&'static str),
}

/// What two ends have agreed on.
pub struct Agreement {
    pub rtc: Rtc,
    pub answer: String,
    pub has_sound: bool,
}

/// Agrees on an offer, for a sender that is to send to any of some `addresses`.
pub fn agree(offer: &str, addresses: &[SocketAddr], now: Instant) -> Result<Agreement, BadOffer> {
    let offer = &with_known_profiles(offer);
    // The parser's words have an address in memory.
    let parsed = SdpOffer::from_sdp_string(offer).map_err(|error| {
        let words = error.to_string();
        BadOffer::Malformed(
            Vec::from_iter(words.lines().filter(|it| !it.contains("PointerOffset"))).join(" "),
        )
    })?;
    let has_sound = check_tracks(offer).map_err(BadOffer::Unsupported)?;
    let mut rtc = config(has_known_h264(offer)).build(now);
    for candidate in addresses.iter().filter_map(|&it| Candidate::host(it, "udp").ok()) {
        rtc.add_local_candidate(candidate);
    }
    let answer = rtc.sdp_api().accept_offer(parsed);
    let answer = answer.map_err(|it| BadOffer::Malformed(it.to_string()))?.to_sdp_string();
    if !has_codec(&answer, "H264") && !has_codec(&answer, "VP8") {
        return Err(BadOffer::Unsupported(
            "pictures must be H.264 of the baseline, main or high profile, or VP8",
        ));
    }
    if has_sound && !has_codec(&answer, "opus") {
        return Err(BadOffer::Unsupported("sound must be Opus"));
    }
    Ok(Agreement { rtc, answer, has_sound })
}

/// The one of [`PROFILES`] that covers the profile at the start of some text, with that text's level or else 5.2.
fn known_profile(text: &str) -> Option<u32> {
    let stated = u32::from_str_radix(text.get(..6)?, 16).ok()?;
    let same = |bits: u32| PROFILES.into_iter().find(|it| it >> bits == stated >> bits);
    // Each baseline profile has several spellings, and the answer must keep it (RFC 6184, table 5).
    let known = match stated.to_be_bytes() {
        [_, 0x42, flags, _] if flags & 0x40 != 0 => CONSTRAINED_BASELINE,
        [_, 0x4d, 0x80..=0xff, _] | [_, 0x58, 0xc0..=0xff, _] => CONSTRAINED_BASELINE,
        [_, 0x58, 0x80..=0xff, _] => BASELINE,
        _ => same(8).or_else(|| same(16))?,
    };
    Some(known & !0xff | (stated & 0xff).min(known & 0xff))
}

/// str0m matches no level above 5.2 and few constraint flags, none of which matter to our decoder.
fn with_known_profiles(offer: &str) -> String {
    let mut parts = offer.split(PROFILE_KEY);
    let start = parts.next().unwrap_or_default().to_owned();
    parts.fold(start, |whole, part| match known_profile(part) {
        Some(known) => format!("{whole}{PROFILE_KEY}{known:06x}{}", &part[6..]),
        None => whole + PROFILE_KEY + part,
    })
}

/// H.264 that states no profile is of the baseline (RFC 6184, section 8.1).
fn has_known_h264(offer: &str) -> bool {
    let unknown = offer.split(PROFILE_KEY).skip(1).filter(|it| known_profile(it).is_none());
    count_codec(offer, "H264") > unknown.count()
}

/// Whether it has sound beside its one track of pictures.
fn check_tracks(offer: &str) -> Result<bool, &'static str> {
    let count = |start: &str| offer.lines().filter(|line| line.starts_with(start)).count();
    let (pictures, sounds) = (count("m=video "), count("m=audio "));
    if pictures != 1 || sounds > 1 || count("m=") > pictures + sounds {
        Err("a stream has one track of pictures, at most one of sound, and nothing else")
    } else if count("a=recvonly") + count("a=inactive") > 0 {
        Err("each track must be one that the camera sends")
    } else if count("a=simulcast:") > 0 {
        Err("turn simulcast off, since the server makes the lower levels")
    } else {
        Ok(sounds > 0)
    }
}

fn has_codec(description: &str, codec: &str) -> bool {
    count_codec(description, codec) > 0
}

fn count_codec(description: &str, codec: &str) -> usize {
    let maps = description.lines().filter_map(|line| line.strip_prefix("a=rtpmap:"));
    maps.filter_map(|it| it.split([' ', '/']).nth(1))
        .filter(|it| it.eq_ignore_ascii_case(codec))
        .count()
}

/// A sender picks among the codecs of the answer, so that has VP8 only if the offer has no H.264 that is taken.
fn config(has_h264: bool) -> RtcConfig {
    // Without the extension for orientation, a phone turns its pictures itself.
    let mut extensions = ExtensionMap::empty();
    extensions.set(2, Extension::AbsoluteSendTime);
    extensions.set(3, Extension::TransportSequenceNumber);
    extensions.set(4, Extension::RtpMid);
    let mut config = Rtc::builder()
        .set_ice_lite(true)
        .enable_raw_packets(true)
        .set_extension_map(extensions)
        .set_reordering_timeout_audio(Some(SOUND_REORDERING))
        .set_reordering_size_video(HELD_PICTURES)
        .clear_codecs()
        .enable_opus(true, false)
        .enable_vp8(!has_h264);
    let modes = PROFILES.into_iter().flat_map(|profile| [(profile, true), (profile, false)]);
    for (nth, (profile, is_fragmented)) in (0..).zip(modes.filter(|_| has_h264)) {
        // These are free payload types, which give way to those of the offer.
        let (own, repair) = (35 + 2 * nth, 36 + 2 * nth);
        config.codec_config().add_h264(own.into(), Some(repair.into()), is_fragmented, profile);
    }
    config
}
