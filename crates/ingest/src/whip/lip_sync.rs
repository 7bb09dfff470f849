//! Puts the two tracks of RTP on one clock.
//!
//! Each has timestamps of its own, from a random start. Only the sender's reports (RFC 3550, section 6.4.1) relate
//! them, and the first may take seconds. So a track begins at the time of its arrival, and whichever of the two the
//! reports then show to be early is slowed down until they are in step.

/// How much longer a track's steps are while it is slowed down. Sound is stretched unheard by a little more.
const SLEW: f64 = 0.015;
/// A larger error is made good at once, by a gap.
const LONGEST_SLEW_S: f64 = 0.25;
/// Reports that show more than this are wrong.
const MAX_ERROR_S: f64 = 3.0;
/// Once the tracks have been in step, a smaller error is taken for the noise of the reports.
const NOISE_S: f64 = 0.04;
/// A timestamp that has gained more than this on the arrivals, or has gone back by more, is of a new clock.
const MAX_JUMP_S: f64 = 2.0;

/// A picture or some sound.
#[derive(Clone, Copy)]
pub struct Stamp {
    pub is_sound: bool,
    /// Its timestamp of RTP.
    pub rtp_s: f64,
    /// How long after the stream's start it arrived.
    pub arrived_s: f64,
    /// When it was captured by the sender's wall clock, if a report has come.
    pub captured_s: Option<f64>,
}

#[derive(Clone, Copy)]
struct Track {
    last: Stamp,
    /// What is added to its timestamps.
    offset_s: f64,
    is_slowed: bool,
}

impl Track {
    /// How much later its times are than the sender's wall clock.
    fn lateness_s(&self) -> Option<f64> {
        Some(self.last.rtp_s + self.offset_s - self.last.captured_s?)
    }
}

/// The clock of one stream.
#[derive(Default)]
pub struct LipSync {
    tracks: [Option<Track>; 2],
    has_compared: [bool; 2],
}

impl LipSync {
    /// The time of a track's next packet, in seconds since the stream's start.
    pub fn time_s(&mut self, stamp: Stamp) -> f64 {
        let (own, other) = (usize::from(stamp.is_sound), usize::from(!stamp.is_sound));
        let goes_on = |track: &Track| {
            let passed_s = stamp.arrived_s - track.last.arrived_s;
            (-MAX_JUMP_S..=passed_s + MAX_JUMP_S).contains(&(stamp.rtp_s - track.last.rtp_s))
        };
        let offset_s = stamp.arrived_s - stamp.rtp_s;
        let new = Track { last: stamp, offset_s, is_slowed: false };
        let mut track = self.tracks[own].filter(goes_on).unwrap_or(new);
        let step_s = (stamp.rtp_s - track.last.rtp_s).max(0.0);
        track.last = stamp;
        let lateness_s = self.tracks[other].and_then(|it| it.lateness_s()).zip(track.lateness_s());
        if let Some((other_s, own_s)) = lateness_s {
            let early_s = other_s - own_s;
            let is_first = !std::mem::replace(&mut self.has_compared[own], true);
            let least_s = if track.is_slowed || is_first { 0.0 } else { NOISE_S };
            let added_s = match early_s {
                LONGEST_SLEW_S..MAX_ERROR_S => early_s,
                _ if (least_s..LONGEST_SLEW_S).contains(&early_s) => early_s.min(SLEW * step_s),
                _ => 0.0,
            };
            track.offset_s += added_s;
            track.is_slowed = added_s > 0.0 && added_s < early_s;
        }
        self.tracks[own] = Some(track);
        stamp.rtp_s + track.offset_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times of a picture and of a sound at each 20 ms, if their ways take so long. Reports begin after 1 s.
    fn times(ways_s: [f64; 2], reported: impl Fn(u32) -> f64) -> Vec<[f64; 2]> {
        let mut sync = LipSync::default();
        let both = |nth: u32| {
            let captured_s = f64::from(nth) * 0.02;
            [false, true].map(|is_sound| {
                sync.time_s(Stamp {
                    is_sound,
                    rtp_s: captured_s + if is_sound { 500.0 } else { 9000.0 },
                    arrived_s: captured_s + ways_s[usize::from(is_sound)],
                    captured_s: (nth >= 50)
                        .then(|| 1e9 + captured_s + if is_sound { reported(nth) } else { 0.0 }),
                })
            })
        };
        (0..1000).map(both).collect()
    }

    #[test]
    fn tracks_that_arrive_apart_come_into_step_and_never_go_back() {
        for ways_s in [[0.12, 0.01], [0.01, 0.12], [0.02, 0.0], [0.9, 0.0]] {
            let times = times(ways_s, |_| 0.0);
            assert!(times.is_sorted_by(|one, next| one[0] < next[0] && one[1] < next[1]));
            assert!(times[450..].iter().all(|it| (it[0] - it[1]).abs() < 0.001), "{ways_s:?}");
        }
    }

    #[test]
    fn noisy_or_absurd_reports_do_not_stretch_the_stream() {
        let noisy = |nth| f64::from(nth / 50 % 2) * 0.03;
        let absurd = |nth| f64::from(nth) * 1000.0;
        for times in [times([0.0; 2], noisy), times([0.0; 2], absurd)] {
            assert!(times[999].iter().all(|it| it - 999.0 * 0.02 < 0.031), "{:?}", times[999]);
        }
    }

    #[test]
    fn a_timestamp_that_jumps_leaves_no_gap() {
        let mut sync = LipSync::default();
        let times = [(0.0, 7.0), (0.03, 9e4), (0.06, 3.0)].map(|(arrived_s, rtp_s)| {
            sync.time_s(Stamp { is_sound: false, rtp_s, arrived_s, captured_s: None })
        });
        assert_eq!(times.map(|it| (it * 1e3).round()), [0.0, 30.0, 60.0]);
    }
}
