//! Talk that waits for a frame when its tiler or its front is lost.

use std::io::{Cursor, Read};
use std::ops::Range;
use std::sync::Arc;

use panorelay_media::{
    Claim, Container, Event, Loan, LogSetup, Provenance, Push, Sequel, Step, StreamLog, VoiceInbox,
    VoiceQueue,
};
use panorelay_proto::take::Take;
use panorelay_proto::unit::Unit;
use panorelay_proto::units::{Time, TimeDelta};

use crate::camera::{Played, Tag, flv, tags};
use crate::crashes::{Process, SETUP, eventually};
use crate::endings::{encoder, recorded};
use crate::moves::{Pause, shares, talk, tiled};

/// The frames that the first tiler saves, and the packets of the talk that follows those.
const SAVED: usize = 30;
const WAITING: Range<u32> = 50..250;

/// A take, and the units of each of its frames.
type Tiled = (Take, Vec<Vec<Unit>>);

/// A front that has all of a stream, and the loan of its first tiler.
fn front() -> (Process, Loan) {
    front_of(tags(30, "-an -bf 0"))
}

fn front_of(tags: Vec<Tag>) -> (Process, Loan) {
    let front = Process::with(LogSetup { provenance: Some(Provenance::random()), ..SETUP });
    let (open, pause) = Pause::new();
    front.log.accept(Container::Flv, pause.chain(Cursor::new(flv(tags))), || None);
    let loan = front.log.lend_live().unwrap();
    drop(open);
    eventually(|| front.log.has_ended());
    (front, loan)
}

/// Has a new tiler make a take of at most so many frames. Returns its log, and the claim of each frame too.
fn tile(loan: &Loan, id: u64, most: usize) -> (Arc<StreamLog>, Tiled, Vec<Claim>) {
    let log = Process::with(loan.share().setup).log;
    // A tiler's first word may come before it is sent any of its share.
    loan.note(log.watch().receipt(false));
    let records = Vec::from_iter(loan.records());
    let stream = Sequel::of_link(loan.share(), Cursor::new(records.concat()), log.clone());
    let mut input = Push::resume(stream).unwrap().decode(30.0).unwrap();
    input.hurry(240.0);
    let (mut live, inbox, mut claims) =
        (encoder(input, id, || Time(0)), VoiceInbox::default(), Vec::new());
    live.record_voices(inbox.clone());
    live.inherit_voices().into_iter().for_each(|(at, voice)| inbox.push(at, voice));
    let take = recorded(live, |live, step, frames| {
        if matches!(step, Step::Frame(_)) {
            claims.extend(live.take_ingredients().claim);
        }
        if frames >= most {
            live.cut();
        }
    });
    (log, take, claims)
}

/// Has a tiler save its frames and the talk beside them, hear four more seconds, and be lost so long into a stall.
fn lose_tiler(loan: Loan, stalled_s: f64) -> Tiled {
    let (log, take, claims) = tile(&loan, 100, SAVED);
    for voice in talk(0..WAITING.end) {
        let unsaved = claims[0].log_voice(TimeDelta::ms(20 * i64::from(voice.index) + 20), &voice);
        if !WAITING.contains(&voice.index) {
            unsaved.confirm();
        }
    }
    claims.into_iter().for_each(|it| it.release_unconfirmed().confirm());
    let mut receipt = serde_json::to_value(log.watch().receipt(false)).unwrap();
    let present_s = &mut receipt["talk"]["present_s"];
    *present_s = (present_s.as_f64().unwrap() + stalled_s).into();
    loan.note(serde_json::from_value(receipt).unwrap());
    take
}

/// Asserts that one voice is heard, unbroken, from about one frame until about another.
#[track_caller]
fn assert_heard(played: &Played, frames: Range<usize>) {
    let loud = Vec::from_iter((0..played.powers.len()).filter(|&at| played.powers[at] > 0.02));
    let (&first, &last) = loud.first().zip(loud.last()).expect("the talk is lost");
    assert!(first.abs_diff(frames.start) <= 2 && last.abs_diff(frames.end) <= 2, "{loud:?}");
    let powers = &played.powers[first + 2..last - 1];
    assert!(powers.iter().all(|it| (0.09..0.16).contains(it)), "{powers:?}");
}

#[test]
fn the_next_tiler_records_in_its_place_the_talk_that_a_lost_one_had_not_saved() {
    let (front, loan) = front();
    let first = lose_tiler(loan, 4.0);
    let next = front.log.lend_live().unwrap();
    let (played, written) = Played::exported(&vec![first, tile(&next, 200, usize::MAX).1], 30);
    assert_eq!(played.pictures, Vec::from_iter(0..180));
    assert_heard(&played, 30..150);
    assert!(written.remarks.iter().all(|it| matches!(it.event, Event::Take(_, Some(0.0)))));
}

#[test]
fn without_a_next_tiler_its_front_records_that_talk() {
    let (front, loan) = front();
    let mut takes = vec![lose_tiler(loan, 4.0)];
    takes.extend(front.crash());
    let (played, _) = Played::exported(&takes, 30);
    assert_eq!(played.pictures, Vec::from_iter(0..180));
    assert_heard(&played, 30..150);
}

#[test]
fn a_deletion_takes_that_talk_too() {
    let (front, loan) = front();
    lose_tiler(loan, 4.0);
    front.log.discard();
    assert!(front.crash().is_empty());
}

/// Has one frame carry the packets with these indexes, the first of which came just after it.
fn carry(units: &mut Vec<Unit>, indices: Range<u32>) {
    let (inbox, first) = (VoiceInbox::default(), indices.start);
    for voice in talk(indices) {
        inbox.push(Time(0) + TimeDelta::ms(20 + 20 * i64::from(voice.index - first)), voice);
    }
    VoiceQueue::new(inbox, TimeDelta::secs(10.0)).add_to(units);
}

#[test]
fn talk_that_a_crashed_tiler_has_kept_too_is_heard_once_and_holds_up_no_picture() {
    let (front, loan) = front();
    let mut first = lose_tiler(loan, 4.0);
    carry(&mut first.1[SAVED], WAITING);
    let next = front.log.lend_live().unwrap();
    let (played, _) = Played::exported(&vec![first, tile(&next, 200, usize::MAX).1], 30);
    assert_eq!(played.pictures, Vec::from_iter(0..180));
    assert_heard(&played, 30..150);
}

#[test]
fn talk_after_a_streams_last_picture_is_kept_although_another_take_has_that_picture_too() {
    let tags = tags(30, "-an -bf 0");
    let other = shares(&tags, std::slice::from_ref(&(0..30)));
    let mut takes = tiled([shares(&tags, &[0..62, 60..65]), other].concat());
    carry(&mut takes[0].1[61], 0..200);
    let (played, _) = Played::exported(&takes, 30);
    assert_heard(&played, 61..181);
    assert_eq!(
        played.pictures[played.pictures.len() - 31..],
        Vec::from_iter([64].into_iter().chain(0..30))
    );
}

#[test]
fn the_picture_stands_for_that_talk_if_the_camera_has_filmed_nothing_meanwhile() {
    let mut tags = tags(30, "-an -bf 0");
    tags.iter_mut().filter(|tag| tag.ms > 1500).for_each(|tag| tag.ms += 4000);
    let (front, loan) = front_of(tags);
    let first = lose_tiler(loan, 6.0);
    let next = front.log.lend_live().unwrap();
    let (played, _) = Played::exported(&vec![first, tile(&next, 200, usize::MAX).1], 30);
    assert_eq!(played.pictures, Vec::from_iter((0..46).chain([45; 120]).chain(46..180)));
    assert_heard(&played, 30..150);
}
