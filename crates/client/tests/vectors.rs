//! The test vectors that hold the browser's viewer to this one: `web/test/vectors`.
//!
//! These tests fail if this crate no longer gives what is stored there, and `npm test` fails if the
//! TypeScript does not. After a change that is meant, run them with `UPDATE_VECTORS=1`, and make
//! the same change in `web/src/core`.

use std::collections::BTreeMap;
use std::path::Path;

use panorelay_cc::{Meter, Receiver};
use panorelay_client::playout::{Playout, Settings};
use panorelay_proto::quantity::{Rate, Time, TimeDelta};
use panorelay_proto::sphere::{Gaze, Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, TakeId, Track, Unit, UnitId};
use panorelay_proto::wire::{Datagram, Fragment, Media, Report, Start};
use serde_json::{Value, json};

const LAYOUT: Layout = Layout { projection: Projection::Erp, columns: 4, rows: 1 };
/// Beyond 32 bits, where JavaScript's shifts fail.
const TAKE: TakeId = TakeId(1_800_000_000_123);
const FRAMES: Frame = 150;

fn check(name: &str, lines: impl IntoIterator<Item = Value>) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../web/test/vectors").join(name);
    let text: String = lines.into_iter().map(|line| format!("{line}\n")).collect();
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, &text).unwrap();
    }
    let stored = std::fs::read_to_string(&path).unwrap();
    assert!(stored == text, "{name} is out of date: see the top of {}", file!());
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn encode(datagram: &Datagram<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    datagram.encode(&mut bytes);
    bytes
}

/// A number below `limit` that looks random, and depends only on `seed`.
fn draw(seed: impl std::fmt::Debug, limit: u32) -> u32 {
    u32::from(blake3::hash(format!("{seed:?}").as_bytes()).as_bytes()[0]) * limit / 256
}

/// A unit of a track with three temporal layers, and a keyframe every 16 frames.
fn unit(track: Track, frame: Frame) -> Unit {
    let step = [4, 1, 2, 1][frame as usize % 4];
    let parent = (!frame.is_multiple_of(16)).then(|| frame - step);
    let captured = Time(77_000_000 + i64::from(frame) * 33_333);
    let bytes = vec![track.0 as u8, frame as u8, 0xee];
    Unit::seal(TAKE, UnitId { track, frame }, parent, captured, bytes.into())
}

fn packet(number: u64, fragments: &[Fragment<'_>]) -> Vec<u8> {
    let padding = draw(number, 3) as u16;
    encode(&Datagram::Media(Media { number, fragments: fragments.into(), padding }))
}

#[test]
fn directions_fall_in_the_same_places() {
    let layouts = [(Projection::Erp, 8, 4), (Projection::Eac, 6, 4)];
    let lines = layouts.into_iter().flat_map(|(projection, columns, rows)| {
        let layout = Layout { projection, columns, rows };
        (0..24).map(move |step| {
            let (yaw, pitch) = (step * 67 % 360 - 179, step * 37 % 170 - 86);
            let direction = Gaze::new(yaw as f32, pitch as f32).direction();
            let place = projection.place(direction).map(|at| (at * 1000.0).round() as u32);
            let tile = layout.tile_at(direction);
            json!({ "layout": layout, "gaze": [yaw, pitch], "per_mille": place, "tile": tile })
        })
    });
    check("sphere.jsonl", lines);
}

#[test]
fn the_same_packets_are_malformed() {
    let unit = unit(Track(5), 6);
    let good = packet(300, &[Fragment::of(&unit, 1, 2)]);
    let cut = (0..good.len()).map(|len| good[..len].to_vec());
    let altered = (1..good.len()).flat_map(|at| [0, 7, 0xff].map(|byte| (at, byte)));
    let altered = altered.map(|(at, byte)| [&good[..at], &[byte], &good[at + 1..]].concat());
    let line = |bytes: Vec<u8>| {
        let headers = Datagram::decode(&bytes).ok().map(|datagram| match datagram {
            Datagram::Media(media) => media.fragments.iter().map(|it| it.header).collect(),
            _ => Vec::new(),
        });
        json!({ "packet": hex(&bytes), "headers": headers })
    };
    check("packets.jsonl", cut.chain(altered).map(line));
}

/// What happens to a viewer.
enum Input {
    Packet(Vec<u8>),
    Look(Gaze),
    Report,
}

/// When a unit's packet arrives, if it does: now and then late, and once after an outage.
fn arrival(unit: &Unit) -> Option<Time> {
    let id = unit.header.id();
    let fate = draw(id, 100) + if id.track == Track::BASE { 2 } else { 0 };
    let late_ms = match fate {
        0..=1 => return None,
        2..=5 => 200 + draw((id, 1), 200),
        _ if (100..112).contains(&id.frame) => 33 * (112 - id.frame),
        _ => draw((id, 2), 40),
    };
    Some(Time(unit.header.captured.0 - 75_000_000 + i64::from(late_ms) * 1001))
}

/// A head that rests and turns, and the tracks that a relay might send it, in order of time.
fn story(take: &Take) -> Vec<(Time, Input)> {
    let mut inputs = Vec::new();
    let mut due: BTreeMap<Time, Vec<Unit>> = BTreeMap::new();
    for frame in 0..FRAMES {
        let at = Time(2_000_007 + i64::from(frame) * 40_000);
        let yaw = (frame.clamp(60, 75) - 60) as f32 * 8.0 + 45.0;
        inputs.push((at, Input::Look(Gaze::new(yaw, -10.0))));
        inputs.extend((frame % 5 == 0).then_some((at + TimeDelta(9), Input::Report)));
        let sent = |&track: &Track| match track.tile() {
            None => true,
            Some((tile, Level::Top)) => tile.0 == 2 && frame < 80 || tile.0 == 3 && frame >= 48,
            Some((tile, level)) => level == Level::Low && tile.0 == (frame / 32 % 4) as u8,
        };
        for unit in take.tracks().filter(sent).map(|track| unit(track, frame)) {
            arrival(&unit).into_iter().for_each(|at| due.entry(at).or_default().push(unit.clone()));
        }
    }
    let mut number = 0;
    for (at, units) in due {
        // Some units come in two overlapping fragments, the second first; some numbers never come.
        let cuts: &[_] = if draw(at, 8) == 0 { &[(1, 2), (0, 2)] } else { &[(0, 3)] };
        for &(offset, len) in cuts {
            let fragments: Vec<_> = units.iter().map(|it| Fragment::of(it, offset, len)).collect();
            inputs.push((at, Input::Packet(packet(number, &fragments))));
            number += if draw(number, 20) == 0 { 2 } else { 1 };
        }
    }
    inputs.sort_by_key(|(at, _)| *at);
    inputs.extend(scattered_keyframe(inputs[inputs.len() - 1].0, number));
    inputs.extend(full_packets(inputs[inputs.len() - 1].0, number + 23));
    inputs
}

/// Full packets on a link that falls, and the reports that give its rate.
fn full_packets(mut at: Time, first_number: u64) -> impl Iterator<Item = (Time, Input)> {
    let id = UnitId { track: Track::BASE, frame: FRAMES + 1 };
    let unit = Unit::seal(TAKE, id, Some(FRAMES), Time(82_040_000), vec![7; 20_000].into());
    (0..12).flat_map(move |step| {
        at += TimeDelta::ms(if step < 9 { 12 + i64::from(step % 3) } else { 40 });
        let bytes =
            packet(first_number + u64::from(step), &[Fragment::of(&unit, step * 1000, 1000)]);
        [Input::Packet(bytes), Input::Report].map(|input| (at, input))
    })
}

/// A keyframe of the base that comes a byte at a time, for a while with more gaps than are named.
fn scattered_keyframe(at: Time, first_number: u64) -> impl Iterator<Item = (Time, Input)> {
    let id = UnitId { track: Track::BASE, frame: FRAMES };
    let keyframe = Unit::seal(TAKE, id, None, Time(82_000_000), vec![7; 23].into());
    (0..23).flat_map(move |step| {
        let fragment = Fragment::of(&keyframe, (9 + step * 2) % 23, 1);
        let bytes = packet(first_number + u64::from(step), &[fragment]);
        [Input::Packet(bytes), Input::Report].map(|input| (at + TimeDelta::ms(step.into()), input))
    })
}

#[test]
fn the_same_packets_give_the_same_pictures_and_reports() {
    let take = Take {
        id: TAKE,
        layout: LAYOUT,
        fps: 30.0,
        base_rate: Rate::mbps(1.0),
        level_rates: [10.0, 22.0, 60.0].map(Rate::mbps),
        pictures: None,
        sound: false,
    };
    let settings = Settings { fov_deg: [80, 60], decoders: 12, ..Settings::default() };
    let (mut screen, mut receiver) = (Playout::new(settings), Receiver::default());
    let mut meter = Meter::default();
    screen.begin(take.clone());
    let mut lines = vec![json!({ "take": take, "delay": settings.delay })];
    let mut now = Time(0);
    for (at, input) in story(&take) {
        while screen.deadline() <= at {
            now = now.max(screen.deadline());
            lines.extend(screen.poll(now).map(|picture| {
                let levels: Vec<_> = picture.levels.iter().map(|it| it.map(Level::index)).collect();
                json!({ "at": now, "picture": picture.frame, "levels": levels })
            }));
        }
        now = at;
        lines.push(apply(now, input, &mut screen, &mut receiver, &mut meter));
    }
    check("viewer.jsonl", lines);
}

fn apply(
    now: Time,
    input: Input,
    screen: &mut Playout,
    receiver: &mut Receiver,
    meter: &mut Meter,
) -> Value {
    match input {
        Input::Look(gaze) => {
            screen.look(now, gaze);
            json!({ "at": now, "look": [gaze.yaw_deg, gaze.pitch_deg] })
        }
        Input::Packet(bytes) => {
            let Ok(Datagram::Media(media)) = Datagram::decode(&bytes) else { unreachable!() };
            receiver.on_media(now, &media);
            meter.on_packet(now, bytes.len());
            let whole =
                media.fragments.iter().filter_map(|it| screen.on_fragment(now, it).unwrap());
            json!({ "at": now, "packet": hex(&bytes), "units": whole.count() })
        }
        Input::Report => {
            let start = Some(Start {
                count: 1,
                rate: meter.rate(),
                rtt: TimeDelta::ms(1),
                holds: screen.holds(),
                partial: screen.partial(),
            });
            let (arrivals, view, due) = (receiver.arrivals(now), screen.view(), screen.due());
            let report = Report { arrivals, active: true, view, due, start };
            json!({ "at": now, "report": hex(&encode(&Datagram::Report(report))) })
        }
    }
}
