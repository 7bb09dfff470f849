//! Each picture that is damaged or lost on its way is counted, and no other.

use panorelay_media::{Container, Event, mpegts_loss_mark};

use crate::camera::{AAC, Played, SOUND_PID, clip, packets};
use crate::pushed::each;
use crate::units::{Coded, Message};

/// A stream of MPEG-TS in which each picture has over 16 packets.
fn large(is_hevc: bool) -> Vec<u8> {
    let mut coded = Coded::new(is_hevc, 1);
    let filler = [if is_hevc { &[38 << 1, 1][..] } else { &[12] }, &[0xff; 4000], &[0x80]].concat();
    coded.messages.iter_mut().for_each(|it| it.units.push(filler.clone()));
    coded.mpegts(usize::MAX)
}

/// The stream without so many packets, from the third of a picture on, as a receiver of SRT passes it on.
fn without(stream: &[u8], picture: usize, count: usize) -> Vec<u8> {
    let first = packets(stream).position(|it| it.0 == picture).unwrap() + 2;
    [&stream[..188 * first], &mpegts_loss_mark(188 * count), &stream[188 * (first + count)..]]
        .concat()
}

#[test]
fn a_loss_counts_from_its_picture_to_the_next_keyframe() {
    each([false, true], |is_hevc| {
        let stream = large(is_hevc);
        // Sixteen leave the continuity counter as it was, and a hundred hold whole pictures.
        each([1, 7, 16, 100], |count| {
            let played = Played::pushed(Container::MpegTs, without(&stream, 70, count), 30);
            let told: u32 = played.jumps.iter().map(|it| it.damaged_pictures()).sum();
            assert_eq!((played.losses.pictures(), told), (20, 20), "{count} packets: {played:?}");
        });
    });
}

#[test]
fn whole_pictures_that_are_lost_count_and_so_do_those_after_a_lost_keyframe() {
    let stream = clip(30, &format!("{AAC} -f mpegts"));
    let kept = packets(&stream).filter(|it| it.1 != 0x100 || !(58..61).contains(&it.0));
    let played = Played::pushed(Container::MpegTs, kept.flat_map(|it| it.2).copied().collect(), 30);
    assert_eq!(played.losses.pictures(), 32, "{played:?}");
    assert!(played.losses.to_string().contains("lost on its way"));
}

#[test]
fn lost_sound_and_counters_that_do_not_count_damage_no_picture() {
    let stream = clip(30, &format!("{AAC} -f mpegts"));
    let deaf = packets(&stream).filter(|it| it.1 != SOUND_PID || !(60..90).contains(&it.0));
    let deaf = deaf.flat_map(|it| it.2).copied().collect();
    let recount = |step: u8| {
        let (mut stream, mut counter) = (large(false), 0);
        for packet in stream.chunks_mut(188).filter(|it| it[1] & 0x1f == 1) {
            counter = if packet[1] & 0x40 != 0 { 0 } else { (counter + step) & 15 };
            packet[3] = packet[3] & 0xf0 | counter;
        }
        stream
    };
    each([deaf, recount(0), recount(1)], |sent| {
        Played::pushed(Container::MpegTs, sent, 30).shows_clip(1)
    });
}

#[test]
fn a_picture_whose_first_slice_a_camera_has_dropped_counts() {
    let coded = Coded::new(false, 3);
    let apart = coded.messages.iter().enumerate().flat_map(|(nth, whole)| {
        let slices = whole.units.iter().filter(|it| coded.is_slice(it));
        slices.skip(usize::from(nth == 70)).map(|it| Message { units: vec![it.clone()], ..*whole })
    });
    let sent = coded.with(apart).stream(Container::Flv, &coded);
    assert_eq!(Played::pushed(Container::Flv, sent, 30).losses.pictures(), 20);
}

#[test]
fn an_export_says_where_its_pictures_are_damaged() {
    let recording = crate::camera::record(Container::MpegTs, without(&large(false), 70, 7));
    let (_, exported) = Played::exported(&recording, 30);
    let damage = exported.remarks.iter().filter_map(|it| match it.event {
        Event::Jump(jump) => Some((it.at_s, jump.damaged_pictures())),
        _ => None,
    });
    let damage = Vec::from_iter(damage);
    assert!(matches!(damage[..], [(2.3..2.4, 20)]), "{damage:?}");
}
