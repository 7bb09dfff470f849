//! Reads what H.264 states of each picture from a copy of its packets, which the decoding ffmpeg writes.
//!
//! ffmpeg's decoder does not follow all that a stream states (see `demux::h264`). A pushed stream is mended
//! on its way to the decoder. An input that ffmpeg opens itself is mended afterwards, by this copy.

use std::collections::VecDeque;
use std::io::{self, BufReader, Read};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use super::description::Description;
use crate::ffmpeg::Ffmpeg;
use crate::input::demux::{CodedPicture, ColourStatement, Orientation, coded_pictures};

/// The copy's timestamps are whole milliseconds.
const TIME_TOLERANCE_S: f64 = 0.002;
/// ffmpeg copies a packet before it writes its picture, so only a copy that has broken takes this long.
const TIMEOUT: Duration = Duration::from_secs(10);
/// The most packets that are kept of those whose pictures have come. H.264 reorders up to 16 pictures.
const MAX_PAST_PACKETS: usize = 1024;

/// Where ffmpeg's picture differs from what the stream states.
#[derive(Clone, Copy, Default)]
pub struct Correction {
    /// How much is stated of its colours, if that is less than ffmpeg remembers.
    pub colours: Option<ColourStatement>,
    /// How it is to be turned, and how ffmpeg has turned it.
    pub orientation: Option<Orientation>,
    pub applied_orientation: Option<Orientation>,
}

/// Tells a [`CodedCopy`] that ffmpeg has given the copy up, as it does for every other codec.
#[derive(Clone)]
pub struct CopyWatcher(Sender<Option<CodedPicture>>);

impl CopyWatcher {
    /// Takes the next line of ffmpeg's log.
    pub fn read(&self, line: &str) {
        if line.contains("Slave muxer #0 failed") {
            // The decoder may have been dropped.
            _ = self.0.send(None);
        }
    }
}

/// Finds the packet of each decoded picture.
pub struct CodedCopy {
    /// None once the copy has ended.
    arrivals: Option<Receiver<Option<CodedPicture>>>,
    /// In the order of decoding, from the keyframe of the latest picture on.
    packets: VecDeque<CodedPicture>,
    /// Where in `packets` the next picture is expected.
    next: usize,
    most_colours: ColourStatement,
    has_orientation: bool,
}

impl CodedCopy {
    /// Has a thread read the copy, which is FLV.
    pub fn start(copy: impl Read + Send + 'static) -> (Self, CopyWatcher) {
        let (sender, arrivals) = mpsc::channel();
        let watcher = CopyWatcher(sender.clone());
        std::thread::spawn(move || {
            let mut copy = BufReader::new(copy);
            coded_pictures(&mut copy).for_each(|packet| _ = sender.send(Some(packet)));
            _ = sender.send(None);
            io::copy(&mut copy, &mut io::sink())
        });
        let (packets, next, most_colours, has_orientation) = Default::default();
        (Self { arrivals: Some(arrivals), packets, next, most_colours, has_orientation }, watcher)
    }

    /// Whether any packet up to the next picture's says that pictures are turned. If so, ffmpeg must be
    /// free to go on before `correction` is called, since that also waits for the packet after.
    pub fn has_orientation(&mut self, is_key: bool) -> bool {
        let is_first = self.next == 0;
        self.receive(self.next + 1);
        // Any number of packets may come before a stream's first keyframe, and give no picture.
        while is_first && is_key && self.packets.get(self.next).is_some_and(|it| !it.is_key) {
            self.next += 1;
            self.receive(self.next + 1);
        }
        self.has_orientation
    }

    /// What is wrong with the next picture, which has this timestamp.
    pub fn correction(&mut self, time_s: f64, said: &Description) -> Correction {
        let is_key = said.is_key;
        self.receive(self.next + 1 + usize::from(is_key && self.has_orientation));
        let at = self.find(time_s, is_key);
        let Some(&packet) = self.packets.get(at).or(self.packets.back()) else {
            return Correction::default();
        };
        // A message that follows a keyframe's slices may have been put in the next packet.
        let following = self.packets.get(at + 1).filter(|next| is_key && !next.is_key);
        let orientation = packet.orientation.or_else(|| following?.orientation);
        let past = if is_key { at } else { self.next.saturating_sub(MAX_PAST_PACKETS) };
        let past = past.min(self.packets.len() - 1);
        self.next = if is_key { at } else { self.next } + 1 - past;
        let unseen = self.packets.drain(..past).map(|it| it.colours);
        self.most_colours = unseen.fold(self.most_colours.max(packet.colours), Ord::max);
        Correction {
            colours: Some(packet.colours).filter(|&it| it < self.most_colours),
            orientation,
            applied_orientation: packet
                .last_seen_orientation
                .filter(|_| said.has_orientation || Ffmpeg::keeps_orientation()),
        }
    }

    /// Where a picture's packet is. It is known by its timestamp, since a decoder may skip packets. Where
    /// ffmpeg makes timestamps up, as for a bare stream, it is known by its place.
    fn find(&self, time_s: f64, is_key: bool) -> usize {
        let packets = self.packets.iter().enumerate();
        let mut candidates = packets.take_while(|(at, it)| is_key || *at == 0 || !it.is_key);
        let is_match = |it: &CodedPicture| {
            it.is_key == is_key && (it.time_s - time_s).abs() < TIME_TOLERANCE_S
        };
        let by_place = || {
            let keys = self.packets.iter().enumerate().filter(|(_, it)| is_key && it.is_key);
            keys.map(|(at, _)| at).min_by_key(|at| at.abs_diff(self.next))
        };
        candidates.position(|(_, it)| is_match(it)).or_else(by_place).unwrap_or(self.next)
    }

    /// Takes in what has arrived, and waits until there are `count` packets or the copy has ended.
    fn receive(&mut self, count: usize) {
        while let Some(arrivals) = &self.arrivals {
            let arrival = match arrivals.try_recv() {
                Ok(arrival) => arrival,
                Err(_) if self.packets.len() >= count => return,
                Err(_) => arrivals.recv_timeout(TIMEOUT).ok().flatten(),
            };
            self.has_orientation |= arrival.is_some_and(|it| it.orientation.is_some());
            match arrival {
                Some(packet) => self.packets.push_back(packet),
                None => self.arrivals = None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_keyframes_packet_is_awaited_however_far_the_copy_is_behind() {
        let (sender, arrivals) = mpsc::channel();
        let mut copy = CodedCopy { arrivals: Some(arrivals), ..CodedCopy::start(io::empty()).0 };
        std::thread::spawn(move || {
            for is_key in [false, false, true] {
                let (time_s, colours, orientation, last_seen_orientation) = Default::default();
                _ = sender.send(Some(CodedPicture {
                    time_s,
                    is_key,
                    colours,
                    orientation,
                    last_seen_orientation,
                }));
                std::thread::sleep(Duration::from_millis(50));
            }
        });
        copy.has_orientation(true);
        assert!(copy.packets[copy.find(0.0, true)].is_key);
    }
}
