//! After a stall, viewers jump to the camera's present, and the recording still has each picture and beep once.

use std::io::Write;
use std::net::TcpListener;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use panorelay_media::{Advance, Event, Input, InputTakes, JumpAhead, Push, Source, Step};
use panorelay_proto::units::Time;

use crate::TIMEOUT;
use crate::camera::{AAC, PICTURE, Played, Recording, Tag, flv, tags};
use crate::endings::{encoder, recorded};
use crate::late_sound::is_whole;
use crate::timing::repeated;

const FPS: u32 = 10;
const CLIP_MS: u32 = 6000;
/// The most times that a clip is sent.
const LAPS: u32 = 50;
/// What is sent at once.
const BACKLOG_MS: u32 = 25_000;

/// A unit of H.264 with a message of so many bytes, after its length. The demuxer would drop a unit of filler.
pub fn side_data(bytes: usize) -> Vec<u8> {
    let size = [vec![0xff; bytes / 255], vec![(bytes % 255) as u8]].concat();
    let unit = [&[6, 3], &size[..], &vec![0xff; bytes], &[0x80]].concat();
    [&(unit.len() as u32).to_be_bytes()[..], &unit].concat()
}

/// Sends a stream, at its own pace after the backlog, until `end_ms`.
fn send(
    listener: &TcpListener,
    clip: &[Tag],
    padding: usize,
    sent_ms: &AtomicU32,
    end_ms: &AtomicU32,
) {
    let (mut socket, header) = (listener.accept().unwrap().0, flv([]));
    socket.write_all(&header).unwrap();
    let filler = side_data(padding);
    let mut caught_up = None;
    for mut tag in clip.iter().cloned().take_while(|it| it.ms < end_ms.load(Ordering::Relaxed)) {
        if let Some(since_ms) = tag.ms.checked_sub(BACKLOG_MS) {
            let due = *caught_up.get_or_insert_with(Instant::now)
                + Duration::from_millis(since_ms.into());
            thread::sleep(due.saturating_duration_since(Instant::now()));
        }
        if tag.kind == PICTURE && !tag.is_header() && padding > 0 {
            tag.body.extend(&filler);
        }
        sent_ms.store(tag.ms, Ordering::Relaxed);
        socket.write_all(&flv([tag])[header.len()..]).unwrap();
    }
}

/// Records such a stream, each of whose pictures has so many bytes of `padding`. Also returns how many
/// times the clip was sent.
fn record(clip: &[Tag], padding: usize) -> (Recording, usize) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let name = format!("tcp://{}", listener.local_addr().unwrap());
    let (sent_ms, end_ms, mut takes) =
        (AtomicU32::new(0), AtomicU32::new(u32::MAX), Recording::new());
    thread::scope(|scope| {
        scope.spawn(|| send(&listener, clip, padding, &sent_ms, &end_ms));
        let mut next = Input::open(&name, &[], None, TIMEOUT).ok();
        while let Some(input) = next {
            input.account().demand_all(|it, _| assert_eq!(it.published, it.received, "{it:?}"));
            let (source, successor) = InputTakes::new(input, None, Default::default(), TIMEOUT);
            takes.push(recorded(encoder(source, takes.len() as u64, || Time(0)), |_, step, _| {
                if matches!(step, Step::Overtaken) {
                    let later_ms = sent_ms.load(Ordering::Relaxed) + CLIP_MS / 2;
                    end_ms.fetch_min(later_ms.next_multiple_of(CLIP_MS), Ordering::Relaxed);
                }
            }));
            next = successor.try_recv().ok();
        }
    });
    // On a slow machine viewers jump again, and the stream may end before that take has had a frame.
    takes.pop_if(|(_, frames)| frames.is_empty());
    (takes, (end_ms.into_inner() / CLIP_MS) as usize)
}

#[track_caller]
fn jumps_and_is_whole(encoding: &str, padding: usize) {
    let (takes, times) = record(&repeated(&tags(FPS, &format!("{AAC} {encoding}")), LAPS), padding);
    let backlog_frames = (BACKLOG_MS * FPS / 1000) as usize;
    assert!(
        takes.len() > 1 && takes[0].1.len() > backlog_frames,
        "viewers jump beyond the backlog"
    );
    is_whole(&takes, FPS, times);
    let remarks = Played::exported(&takes, FPS).1.remarks;
    let seamless = remarks.iter().filter(|it| matches!(it.event, Event::Take(_, Some(0.0))));
    assert_eq!(seamless.count(), takes.len() - 1, "{remarks:?}");
}

#[test]
fn viewers_jump_over_a_backlog_and_the_recording_has_it() {
    jumps_and_is_whole("-g 10", 0);
}

#[test]
fn frames_go_on_while_the_decoder_of_a_jump_opens() {
    let (listener, clip) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), repeated(&tags(FPS, "-g 10"), LAPS));
    let name = format!("tcp://{}", listener.local_addr().unwrap());
    let (sent_ms, end_ms) = (AtomicU32::new(0), AtomicU32::new(u32::MAX));
    thread::scope(|scope| {
        let sender = scope.spawn(|| send(&listener, &clip, 0, &sent_ms, &end_ms));
        let (mut input, mut jump) =
            (Input::open(&name, &[], None, TIMEOUT).unwrap(), JumpAhead::default());
        let play = |input: &mut Input| assert_ne!(input.advance().unwrap(), Advance::Ended);
        let edge = std::iter::repeat_with(|| {
            play(&mut input);
            input.live_edge()
        });
        let (edge, (gate, closed)) = (edge.flatten().next().unwrap(), mpsc::channel::<()>());
        jump.start(edge, move |edge| {
            closed.recv().ok()?;
            Some((Push::resume(edge).ok()?.decode(FPS.into()).ok()?, ()))
        });
        let before_s = input.stream_time_s();
        while input.stream_time_s() == before_s {
            assert!(jump.take(&input).is_none() && jump.is_under_way());
            play(&mut input);
        }
        gate.send(()).unwrap();
        while jump.take(&input).is_none() {
            assert!(jump.is_under_way(), "it does not overtake");
            thread::sleep(Duration::from_millis(10));
        }
        end_ms.store(0, Ordering::Relaxed);
        sender.join().unwrap();
    });
}

#[test]
fn they_may_jump_to_the_middle_of_a_long_group_of_reordered_pictures() {
    jumps_and_is_whole("-g 60 -bf 2 -b_strategy 0", 0);
}

#[test]
fn a_rate_that_has_risen_since_the_newest_keyframe_does_not_end_the_stream() {
    let slow =
        "-vf select=gt(t\\,1.99)+not(mod(n\\,2)) -fps_mode passthrough -enc_time_base:v 1:1000";
    let mut sent = repeated(&tags(FPS, &format!("{AAC} -g 60 {slow}")), 1);
    sent.extend(repeated(&tags(FPS, AAC), LAPS).into_iter().filter(|tag| tag.ms >= CLIP_MS));
    // No keyframe is marked as such until well after the backlog.
    let is_hidden =
        |tag: &&mut Tag| tag.kind == PICTURE && (1000..BACKLOG_MS + CLIP_MS).contains(&tag.ms);
    sent.iter_mut().filter(is_hidden).for_each(|tag| tag.body[0] = 0x27);
    let (takes, times) = record(&sent, 0);
    let mut shown = Played::exported(&takes, FPS).0.pictures;
    shown.dedup();
    assert_eq!(shown.len(), 60 * times - 10);
}

#[test]
fn a_backlog_may_be_larger_than_what_is_kept_in_memory() {
    jumps_and_is_whole("-g 10", 1_000_000);
}
