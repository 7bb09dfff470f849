//! Answers a sender's offer (RFC 9725, section 4), or says what is wrong with it.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use str0m::change::SdpOffer;
use str0m::rtp::{Extension, ExtensionMap};
use str0m::{Candidate, Rtc, RtcConfig};

/// H.264's baseline, constrained baseline, main, high and constrained high profiles. Their level is 5.2, since some
/// browsers keep their pictures within the level of the answer.
const PROFILES: [u32; 5] = [0x42_0034, 0x42_e034, 0x4d_0034, 0x64_0034, 0x64_0c34];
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
    let malformed = |error: &dyn std::error::Error| BadOffer::Malformed(error.to_string());
    let parsed = SdpOffer::from_sdp_string(offer).map_err(|it| malformed(&it))?;
    let has_sound = check_tracks(offer).map_err(BadOffer::Unsupported)?;
    let mut rtc = config(has_codec(offer, "H264")).build(now);
    for candidate in addresses.iter().filter_map(|&it| Candidate::host(it, "udp").ok()) {
        rtc.add_local_candidate(candidate);
    }
    let answer = rtc.sdp_api().accept_offer(parsed).map_err(|it| malformed(&it))?.to_sdp_string();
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
    let maps = description.lines().filter_map(|line| line.strip_prefix("a=rtpmap:"));
    maps.filter_map(|it| it.split([' ', '/']).nth(1)).any(|it| it.eq_ignore_ascii_case(codec))
}

/// A sender picks among the codecs of the answer, so that has VP8 only if the offer has no H.264.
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
