//! Only what the codec calls a picture counts as one, however a camera puts its units in messages and packets.

use panorelay_media::Container;

use crate::camera::{PICTURE, Played, Tag, clip, flv, packets};
use crate::pushed::each;

const CONTAINERS: [Container; 2] = [Container::Flv, Container::MpegTs];

/// A tag of FLV or a PES packet.
#[derive(Clone)]
pub struct Message {
    /// Only MPEG-TS can leave it out.
    pub ms: Option<u32>,
    pub is_key: bool,
    pub units: Vec<Vec<u8>>,
}

/// A clip of 180 pictures at 30 frames/s, with a keyframe every second and a message for each picture.
#[derive(Clone)]
pub struct Coded {
    pub is_hevc: bool,
    pub messages: Vec<Message>,
    /// The tables of MPEG-TS.
    tables: Vec<u8>,
}

impl Coded {
    pub fn new(is_hevc: bool, slices: u32) -> Self {
        let codec = match is_hevc {
            true => format!(
                "-c:v libx265 -x265-params log-level=error:bframes=0:open-gop=0:scenecut=0:ctu=32:slices={slices}"
            ),
            false => format!("-slices {slices}"),
        };
        let stream = clip(30, &format!("-an {codec} -f mpegts"));
        let (mut pictures, mut tables) = (vec![Vec::new(); 180], Vec::new());
        for (nth, pid, packet) in packets(&stream) {
            let start = if packet[3] & 0x20 == 0 { 4 } else { 5 + usize::from(packet[4]) };
            match pid {
                0x100 => pictures[nth].extend(&packet[start..]),
                _ if nth == 0 => tables.extend(packet),
                _ => {}
            }
        }
        let message = |(nth, pes): (u32, &Vec<u8>)| Message {
            ms: Some(1000 + nth * 100 / 3),
            is_key: nth % 30 == 0,
            units: units_of(&pes[9 + usize::from(pes[8])..]),
        };
        Self { is_hevc, messages: (0..).zip(&pictures).map(message).collect(), tables }
    }

    fn type_of(&self, unit: &[u8]) -> u8 {
        if self.is_hevc { unit[0] >> 1 } else { unit[0] & 31 }
    }

    pub fn is_slice(&self, unit: &[u8]) -> bool {
        if self.is_hevc { self.type_of(unit) < 32 } else { self.type_of(unit) < 6 }
    }

    fn parameter_sets(&self) -> Vec<Vec<u8>> {
        let types = if self.is_hevc { 32..=34 } else { 7..=8 };
        let first = self.messages[0].units.iter();
        first.filter(|unit| types.contains(&self.type_of(unit))).cloned().collect()
    }

    /// The same with other messages.
    pub fn with(&self, messages: impl IntoIterator<Item = Message>) -> Self {
        Self { messages: messages.into_iter().collect(), ..self.clone() }
    }

    /// Its stream, whose decoder is set up as for the `original`.
    pub fn stream(&self, container: Container, original: &Self) -> Vec<u8> {
        match container {
            Container::Flv => self.flv(&original.parameter_sets()),
            Container::MpegTs => self.mpegts(usize::MAX),
        }
    }

    fn flv(&self, sets: &[Vec<u8>]) -> Vec<u8> {
        let sized = |unit: &Vec<u8>| [&(unit.len() as u16).to_be_bytes()[..], unit].concat();
        let config = match self.is_hevc {
            true => {
                let arrays = sets.iter().map(|it| [&[it[0] >> 1, 0, 1], &sized(it)[..]].concat());
                [&[1; 21][..], &[3, sets.len() as u8], &arrays.collect::<Vec<_>>().concat()]
                    .concat()
            }
            false => [&[1, 100, 0, 30, 0xff, 0xe1], &sized(&sets[0])[..], &[1], &sized(&sets[1])]
                .concat(),
        };
        let tag = |ms, is_key, kind, data: &[u8]| {
            let first = if is_key { 0x10 } else { 0x20 } | if self.is_hevc { 12 } else { 7 };
            Tag { kind: PICTURE, ms, body: [&[first, kind, 0, 0, 0], data].concat() }
        };
        let mut tags = vec![tag(0, true, 0, &config)];
        for Message { ms, is_key, units } in &self.messages {
            let framed = units.iter().map(|it| [&(it.len() as u32).to_be_bytes()[..], it].concat());
            let ms = ms.unwrap_or(tags[tags.len() - 1].ms);
            tags.push(tag(ms, *is_key, 1, &framed.collect::<Vec<_>>().concat()));
        }
        flv(tags)
    }

    /// As MPEG-TS, whose PES packets hold at most so many bytes.
    pub fn mpegts(&self, most_bytes: usize) -> Vec<u8> {
        let (mut stream, mut counter) = (self.tables.clone(), 0u8);
        for Message { ms, units, .. } in &self.messages {
            let data = units.iter().flat_map(|it| [&[0, 0, 0, 1], &it[..]].concat());
            for (nth, part) in data.collect::<Vec<_>>().chunks(most_bytes).enumerate() {
                let pes = [pes_header(ms.filter(|_| nth == 0)), part.into()].concat();
                for (nth, payload) in pes.chunks(184).enumerate() {
                    let spare = 184 - payload.len();
                    let control = if spare > 0 { 0x30 } else { 0x10 };
                    stream.extend([0x47, u8::from(nth == 0) << 6 | 1, 0, control | counter & 15]);
                    let field = [spare.saturating_sub(1) as u8, 0].into_iter().chain([0xff; 184]);
                    stream.extend(field.take(spare).chain(payload.iter().copied()));
                    counter = counter.wrapping_add(1);
                }
            }
        }
        stream
    }
}

fn pes_header(ms: Option<u32>) -> Vec<u8> {
    let start = [0, 0, 1, 0xe0, 0, 0, 0x80];
    let Some(time) = ms.map(|it| 90 * it) else { return [&start[..], &[0, 0]].concat() };
    let stamp = [0x21, time >> 22, time >> 14 | 1, time >> 7, time << 1 | 1].map(|it| it as u8);
    [&start[..], &[0x80, 5], &stamp].concat()
}

fn units_of(bytes: &[u8]) -> Vec<Vec<u8>> {
    let starts = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(&[0, 0, 1]));
    let starts = Vec::from_iter(starts.chain([bytes.len()]));
    let units = starts.windows(2).map(|two| &bytes[two[0] + 3..two[1]]);
    units.map(|unit| unit.strip_suffix(&[0]).unwrap_or(unit).into()).collect()
}

#[track_caller]
fn is_whole(container: Container, stream: Vec<u8>, case: &str) {
    let played = Played::pushed(container, stream, 30);
    let is_whole = played.pictures == Vec::from_iter(0..180) && played.losses.is_empty();
    assert!(is_whole && played.rates == [30.0], "{case} in {container:?}: {played:?}");
}

/// A unit of each type that is no slice of the base layer, and slices of another layer.
fn units_without_pictures(coded: &Coded) -> Vec<Vec<u8>> {
    let user_data = [&[5, 16][..], &[0x87; 16], &[0x80]].concat();
    let mut units = coded.parameter_sets();
    if coded.is_hevc {
        let types = (10..16).chain(22..32).chain([35]).chain(38..64);
        units.extend(types.map(|kind| [&[kind << 1, 1], &user_data[..]].concat()));
        units.extend([1, 19, 33].map(|kind| vec![kind << 1, 9, 0xaf, 0x55]));
        units.push(vec![2 | 1, 1, 0xaf, 0x55]);
    } else {
        let types = [0, 6].into_iter().chain(9..32);
        units.extend(types.map(|kind| [&[kind], &user_data[..]].concat()));
        units.extend([vec![10], vec![11], vec![1]]);
    }
    units
}

#[test]
fn no_kind_of_unit_in_a_message_of_its_own_is_taken_for_a_picture() {
    each([false, true], |is_hevc| {
        let coded = Coded::new(is_hevc, 1);
        let units = units_without_pictures(&coded);
        // Each type comes several times. One alone would be taken for a picture that is too many.
        let strays = (0..290).map(|nth| Message {
            ms: Some(1010 + 20 * nth as u32),
            is_key: nth % 3 == 0,
            units: vec![units[nth % units.len()].clone()],
        });
        let mut sent = coded.with(coded.messages.iter().cloned().chain(strays));
        sent.messages.sort_by_key(|it| it.ms);
        each(CONTAINERS, |it| is_whole(it, sent.stream(it, &coded), &format!("HEVC is {is_hevc}")));
    });
}

#[test]
fn the_end_of_a_sequence_may_come_by_itself_before_each_keyframe() {
    each(
        [(false, vec![10]), (true, vec![36 << 1, 1]), (true, vec![37 << 1, 1])],
        |(is_hevc, end)| {
            let coded = Coded::new(is_hevc, 1);
            let sent = coded.with(coded.messages.iter().flat_map(|it| {
                let end =
                    Message { ms: it.ms.map(|ms| ms - 9), is_key: false, units: vec![end.clone()] };
                it.is_key.then_some(end).into_iter().chain([it.clone()])
            }));
            each(CONTAINERS, |it| is_whole(it, sent.stream(it, &coded), &format!("{end:?}")));
        },
    );
}

#[test]
fn each_unit_of_a_picture_may_have_a_message_with_its_own_timestamp() {
    each([false, true], |is_hevc| {
        let coded = Coded::new(is_hevc, 3);
        let sent = coded.with(coded.messages.iter().flat_map(|whole| {
            let first_slice = whole.units.iter().position(|it| coded.is_slice(it)).unwrap();
            whole.units.iter().enumerate().map(move |(nth, unit)| Message {
                ms: whole.ms.map(|ms| ms + 2 * nth as u32 - 2 * first_slice as u32),
                is_key: whole.is_key && nth == 0,
                units: vec![unit.clone()],
            })
        }));
        each(CONTAINERS, |it| is_whole(it, sent.stream(it, &coded), &format!("HEVC is {is_hevc}")));
    });
}

#[test]
fn pictures_may_share_a_message_or_have_no_timestamp() {
    each([false, true], |is_hevc| {
        let coded = Coded::new(is_hevc, 1);
        let joined = coded.with(coded.messages.chunks(3).map(|three| Message {
            units: three.iter().flat_map(|it| it.units.clone()).collect(),
            ..three[0]
        }));
        each(CONTAINERS, |it| is_whole(it, joined.stream(it, &coded), "three in a message"));
        let mut sparse = coded.clone();
        for (nth, message) in sparse.messages.iter_mut().enumerate() {
            message.ms = message.ms.filter(|_| nth % 5 == 0);
        }
        is_whole(Container::MpegTs, sparse.mpegts(usize::MAX), "one timestamp in five");
    });
}

#[test]
fn a_pes_packet_may_end_anywhere_in_a_picture() {
    each([false, true], |is_hevc| {
        let coded = Coded::new(is_hevc, 2);
        each([1, 7, 175], |most| {
            is_whole(Container::MpegTs, coded.mpegts(most), &format!("{most} bytes"))
        });
    });
}
