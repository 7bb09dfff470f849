use std::time::{Duration, Instant};

use panorelay_media::Container;
use str0m::{Rtc, RtcConfig};

use super::sender::{CAMERA, Offered, Pair, SERVER, is_rtp};
use super::{BadOffer, Ending, Session};
use crate::flv;

const INTERVAL: Duration = Duration::from_millis(40);

fn only(enable: impl FnOnce(RtcConfig) -> RtcConfig) -> RtcConfig {
    enable(Rtc::builder().clear_codecs())
}

fn answer(offer: &str) -> Result<String, BadOffer> {
    Session::answer(Instant::now(), offer, vec![SERVER]).map(|(_, answer)| answer)
}

/// The first byte of a tag that has the parameter sets.
const CONFIGURATION: u8 = 0x90;
/// Both parameter sets in one packet.
const PARAMETER_SETS: &[u8] = &[0x78, 0, 4, 0x67, 0x42, 0xe0, 0x1f, 0, 2, 0x68, 0xce];

/// Sends some pictures of H.264 at 25 frames/s, each in two packets that bear its number. Before a keyframe go
/// the parameter sets.
fn film(pair: &mut Pair, numbers: std::ops::Range<u8>, is_key: impl Fn(u8) -> bool) {
    for number in numbers {
        let kind = if is_key(number) { 5 } else { 1 };
        if is_key(number) {
            pair.send(false, 3600 * u32::from(number), false, PARAMETER_SETS);
        }
        for (is_last, edge) in [(false, 0x80), (true, 0x40)] {
            let fragment = [[0x7c, edge | kind, 0x88].as_slice(), &[number | 0x80; 500]].concat();
            pair.send(false, 3600 * u32::from(number), is_last, &fragment);
        }
        pair.wait(INTERVAL);
    }
}

/// The number of each picture in what the session has given, and None for each that is marked as lost.
fn pictures(pair: &Pair) -> Vec<Option<u8>> {
    let (mut rest, mut found) = (&pair.flv[flv::HEADER.len()..], Vec::new());
    while let &[kind, high, middle, low, ..] = rest {
        let len = u32::from_be_bytes([0, high, middle, low]) as usize;
        let tag = rest.split_off(..11 + len + 4).unwrap();
        match kind {
            9 if tag[11] != CONFIGURATION => found.push(Some(tag[10 + len] & 0x7f)),
            Container::FLV_LOSS => {
                let count = tag[11..11 + len].try_into().map_or(1, u32::from_be_bytes);
                found.extend((0..count).map(|_| None));
            }
            _ => {}
        }
    }
    found
}

#[test]
fn h264_is_preferred_and_vp8_is_taken_where_there_is_nothing_else() {
    let both = answer(&Offered::new(Rtc::builder()).offer).unwrap();
    for agreed in ["H264/90000", "opus/48000", "ice-lite", " nack", "transport-cc", "9000 typ host"]
    {
        assert!(both.contains(agreed), "{agreed} is not in {both}");
    }
    assert!(!both.contains("VP8") && !both.contains("VP9"), "{both}");
    let offer = Offered::new(only(|it| it.enable_vp8(true).enable_opus(true, false))).offer;
    assert!(answer(&offer).unwrap().contains("VP8/90000"));
}

#[test]
fn a_bad_offer_is_refused_with_its_reason() {
    let good = Offered::new(Rtc::builder()).offer;
    let of = |enable: fn(RtcConfig) -> RtcConfig| Offered::new(only(enable)).offer;
    for (offer, words) in [
        ("hello".into(), "cannot be read"),
        (good.replace("a=fingerprint", "a=thumb"), "fingerprint"),
        (good.replace("a=sendonly", "a=recvonly"), "that the camera sends"),
        (good.replace("m=audio", "m=video"), "one track of pictures"),
        (of(|it| it.enable_vp9(true).enable_opus(true, false)), "must be H.264"),
        (of(|it| it.enable_h264(true).enable_pcmu(true, false)), "must be Opus"),
    ] {
        let why = answer(&offer).unwrap_err().to_string();
        assert!(why.contains(words) && !why.contains("0x"), "{why}");
    }
}

#[test]
fn h264_is_taken_at_any_level_and_with_any_constraints_and_vp8_beside_another_profile() {
    let mut config = only(|it| it.enable_vp8(true).enable_opus(true, false));
    config.codec_config().add_h264(127.into(), None, true, 0x42_e01f);
    let offer = Offered::new(config).offer;
    let agreed = |id| answer(&offer.replace("42e01f", id)).unwrap();
    for id in ["42c03c", "42003e", "64003c", "640828", "4d0c28"] {
        assert!(agreed(id).contains("H264/90000"), "{id}");
    }
    for id in ["42c01f", "42401f", "4d801f", "58c01f"] {
        assert!(agreed(id).contains("profile-level-id=42e0"), "{id}");
    }
    assert!(agreed("f4001f").contains("VP8/90000"));
}

#[test]
fn a_stream_begins_at_a_keyframe_and_one_is_asked_for_until_it_comes_and_then_now_and_then() {
    let mut pair = Offered::new(Rtc::builder()).connect();
    film(&mut pair, 0..30, |_| false);
    assert_eq!((pictures(&pair), pair.requests.len()), (vec![], 2));
    film(&mut pair, 30..127, |it| it == 30);
    // Those that came, and the keyframe that they lacked.
    let expected = Vec::from_iter([None; 31].into_iter().chain((30..127).map(Some)));
    assert_eq!((pictures(&pair), pair.requests.len()), (expected, 2));
    pair.wait(super::session::KEYFRAME_INTERVAL - 96 * INTERVAL);
    assert_eq!(pair.requests.len(), 3);
}

#[test]
fn lost_packets_are_repaired() {
    let mut pair = Offered::new(Rtc::builder()).connect();
    film(&mut pair, 0..10, |it| it == 0);
    let mut count = 0;
    pair.is_lost = Box::new(move |packet| {
        count += usize::from(packet.len() > 500);
        packet.len() > 500 && count % 17 == 0
    });
    film(&mut pair, 10..90, |_| false);
    pair.wait(5 * INTERVAL);
    assert_eq!((pictures(&pair), pair.requests.len()), ((0..90).map(Some).collect(), 0));
}

#[test]
fn a_picture_that_cannot_be_repaired_is_marked_and_a_keyframe_is_asked_for() {
    let mut pair = Offered::new(Rtc::builder()).connect();
    film(&mut pair, 0..10, |it| it == 0);
    pair.numbers[0] += 2;
    film(&mut pair, 11..35, |_| false);
    let expected = Vec::from_iter((0..35).map(|it| Some(it).filter(|&it| it != 10)));
    assert_eq!((pictures(&pair), pair.requests.len()), (expected, 1));
}

#[test]
fn a_first_packet_that_is_overtaken_costs_nothing() {
    let mut pair = Offered::new(Rtc::builder()).connect();
    pair.overtakes = true;
    film(&mut pair, 0..10, |it| it == 0);
    assert_eq!((pictures(&pair), pair.requests.len()), ((0..10).map(Some).collect(), 0));
}

#[test]
fn a_first_keyframe_without_its_first_packet_is_counted_and_another_is_asked_for_at_once() {
    let mut pair = Offered::new(Rtc::builder()).connect();
    let mut is_first = true;
    pair.is_lost = Box::new(move |packet| is_rtp(packet) && std::mem::take(&mut is_first));
    film(&mut pair, 0..5, |it| it == 0);
    assert_eq!(pair.requests.len(), 1);
    film(&mut pair, 5..10, |it| it == 5);
    assert_eq!(pictures(&pair), Vec::from_iter((0..10).map(|it| Some(it).filter(|&it| it >= 5))));
}

#[test]
fn a_stream_that_ends_while_its_first_packets_wait_is_whole() {
    for is_by_sender in [false, true] {
        let mut pair = Offered::new(Rtc::builder()).connect();
        film(&mut pair, 0..2, |it| it == 0);
        hang_up(&mut pair, is_by_sender);
        assert_eq!(pictures(&pair), [Some(0), Some(1)]);
    }
}

#[test]
fn parameter_sets_may_come_as_a_picture_of_their_own() {
    let mut pair = Offered::new(Rtc::builder()).connect();
    pair.send(false, 0, true, PARAMETER_SETS);
    pair.send(false, 0, true, &[0x65, 0x88, 0x80]);
    film(&mut pair, 1..10, |_| false);
    assert_eq!(pictures(&pair), Vec::from_iter((0..10).map(Some)));
}

fn hang_up(pair: &mut Pair, is_by_sender: bool) {
    match is_by_sender {
        true => pair.rtc.close().unwrap(),
        false => pair.session.close(),
    }
    pair.settle();
    pair.wait(3 * INTERVAL);
    assert_eq!(pair.ending, Some(Ending::Closed));
}

/// What a session gives of 20 pictures, of which some are `lost` for good just before either end hangs up.
fn end_after_losing(lost: &[u8], is_by_sender: bool) -> Vec<Option<u8>> {
    let mut pair = Offered::new(Rtc::builder()).connect();
    for number in 0..20 {
        let is_lost = lost.contains(&number);
        let mut count = 0;
        // The first of its two packets, and every repair.
        pair.is_lost = Box::new(move |packet| {
            count += usize::from(packet.len() > 500);
            packet.len() > 500 && (count > 2 || (is_lost && count == 1))
        });
        film(&mut pair, number..number + 1, |it| it == 0);
    }
    hang_up(&mut pair, is_by_sender);
    pictures(&pair).into_iter().chain((0..pair.session.lost_at_end()).map(|_| None)).collect()
}

#[test]
fn pictures_that_wait_behind_a_lost_packet_are_given_and_the_loss_is_marked_when_a_stream_ends() {
    for lost in [&[12][..], &[18], &[13, 15, 17]] {
        let expected = Vec::from_iter((0..20).map(|it| Some(it).filter(|it| !lost.contains(it))));
        for is_by_sender in [false, true] {
            assert_eq!(end_after_losing(lost, is_by_sender), expected, "{lost:?} {is_by_sender}");
        }
    }
}

#[test]
fn last_pictures_that_lack_a_packet_are_counted() {
    for lost in [&[][..], &[19], &[18, 19], &[15, 19]] {
        let expected = Vec::from_iter((0..20).map(|it| Some(it).filter(|it| !lost.contains(it))));
        assert_eq!(end_after_losing(lost, true), expected);
    }
}

#[test]
fn a_picture_that_its_sender_hangs_up_in_is_no_loss() {
    let mut pair = Offered::new(Rtc::builder()).connect();
    film(&mut pair, 0..10, |it| it == 0);
    pair.send(false, 36_000, false, &[0x7c, 0x81, 0x88, 0x80]);
    hang_up(&mut pair, true);
    assert_eq!((pictures(&pair).len(), pair.session.lost_at_end()), (10, 0));
}

#[test]
fn a_sender_that_connects_and_sends_no_media_is_given_up_after_twelve_seconds() {
    let mut pair = Offered::new(Rtc::builder()).connect();
    pair.wait(Duration::from_secs(11));
    assert_eq!(pair.ending, None);
    pair.wait(Duration::from_secs(1));
    assert!(matches!(pair.ending, Some(Ending::Unusable(why)) if why.contains("neither pictures")));
}

#[test]
fn reordered_pictures_are_refused() {
    let mut pair = Offered::new(Rtc::builder()).connect();
    for number in (0..12).flat_map(|it| [2 * it, 2 * it + 3]) {
        film(&mut pair, number..number + 1, |it| it == 0);
    }
    assert!(matches!(pair.ending, Some(Ending::Unusable(why)) if why.contains("B-frames")));
}

#[test]
fn a_goodbye_is_told_from_a_silence_and_from_a_sender_that_never_came() {
    let mut leaving = Offered::new(Rtc::builder()).connect();
    leaving.rtc.close().unwrap();
    leaving.settle();
    assert_eq!(leaving.ending, Some(Ending::Closed));

    let mut silent = Offered::new(Rtc::builder()).connect();
    film(&mut silent, 0..5, |it| it == 0);
    silent.wait(Duration::from_secs(30));
    assert_eq!(silent.ending, None, "its checks keep it");
    silent.is_lost = Box::new(|_| true);
    silent.wait(Duration::from_secs(13));
    assert_eq!(silent.ending, Some(Ending::BrokenOff));

    let (offer, began) = (Offered::new(Rtc::builder()).offer, Instant::now());
    let (mut session, _) = Session::answer(began, &offer, vec![SERVER]).unwrap();
    let later = began + Duration::from_secs(13);
    session.receive(later, CAMERA, &[0x80; 100]);
    let mut outputs = std::iter::repeat_with(|| session.poll(later)).take(10);
    assert!(outputs.any(|it| matches!(it, super::Output::End(Ending::Unreached))));
}

#[test]
fn only_a_sender_that_leaves_during_the_handshake_is_asked_about_its_certificate() {
    for is_dtls_lost in [true, false] {
        let is_lost = move |packet: &[u8]| is_dtls_lost && (20..64).contains(&packet[0]);
        let pair = Offered::new(Rtc::builder()).connect_over(Box::new(is_lost));
        let ((registry, _), call) = (crate::testing::registry(), "site".parse().unwrap());
        let camera = crate::connection::pipe().0.closer.clone();
        camera.close(super::GOODBYE);
        super::tell_of(Ending::Closed, &pair.session, &registry, &call, &camera, 0);
        let problem = registry.status().calls.remove(&call).and_then(|it| it.problem);
        assert_eq!(problem.is_some_and(|it| it.contains("RSA")), is_dtls_lost);
        assert_eq!(camera.fault().is_some(), is_dtls_lost);
    }
}
