//! Says how much of a camera's stream never came, and why.

use std::time::{Duration, Instant};

/// For how long packets are counted after a first loss, before that is told of.
const STUDY: Duration = Duration::from_secs(3);
/// What cameras put in a packet unless they are told otherwise: seven packets of MPEG-TS.
const USUAL_PAYLOAD_BYTES: usize = 1316;
const NARROW_PATH: &str =
    "set the camera's SRT packet size to 1128 or less (pkt_size in ffmpeg), or use RTMP";

/// The packets since a first loss.
struct Study {
    began: Instant,
    lost: u64,
    came: u64,
    largest_bytes: usize,
}

/// Follows what one connection passes on.
#[derive(Default)]
pub struct Losses {
    study: Option<Study>,
    /// The largest payload that has ever come.
    largest_bytes: usize,
}

impl Losses {
    /// Notes a payload of so many bytes, before which so many packets were given up.
    pub fn see(&mut self, now: Instant, lost: u64, bytes: usize) {
        self.largest_bytes = self.largest_bytes.max(bytes);
        match &mut self.study {
            Some(study) => {
                study.lost += lost;
                study.came += 1;
                study.largest_bytes = study.largest_bytes.max(bytes);
            }
            None if lost > 0 => {
                self.study = Some(Study { began: now, lost, came: 1, largest_bytes: bytes });
            }
            None => {}
        }
    }

    /// The most bytes that so many packets had.
    pub fn bytes_of(&self, packets: u64) -> usize {
        self.largest_bytes.saturating_mul(packets as usize)
    }

    /// What is wrong, every few seconds while packets are lost, and when the connection `is_over`.
    pub fn problem(&mut self, now: Instant, is_over: bool) -> Option<String> {
        let Study { lost, came, largest_bytes, .. } =
            self.study.take_if(|it| is_over || now - it.began >= STUDY)?;
        let all = lost + came;
        let usual_bytes = if 2 * lost > all { USUAL_PAYLOAD_BYTES } else { 0 };
        // Any link loses a large packet now and then. Only a narrow one lets none through.
        let is_narrow =
            came >= 3 && lost >= 10 && largest_bytes < self.largest_bytes.max(usual_bytes);
        let cause = match is_narrow {
            true => format!(
                "none of over {largest_bytes} bytes did, so its path drops large packets: {NARROW_PATH}"
            ),
            false => "its link loses too many, or carries less than its bitrate".into(),
        };
        Some(format!(
            "{lost} of the camera's last {all} SRT packets never came, although they were asked for again: {cause}"
        ))
    }

    /// What is wrong with a connection that has timed out, if it has brought nothing but its handshake.
    pub fn silence(&self) -> Option<String> {
        (self.largest_bytes == 0).then(|| {
            format!("no SRT packet has come since the handshake. If the camera is sending, its path drops large packets: {NARROW_PATH}")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The problem of a connection that passes on payloads of these sizes, each after so many that are lost.
    fn problem(payloads: &[(u64, usize)]) -> String {
        let (now, mut losses) = (Instant::now(), Losses::default());
        payloads.iter().for_each(|&(lost, bytes)| losses.see(now, lost, bytes));
        assert_eq!(losses.problem(now, false), None);
        let problem = losses.problem(now + STUDY, false);
        assert_eq!(losses.problem(now + STUDY, true), None);
        problem.unwrap_or_default()
    }

    #[test]
    fn a_lossy_link_is_told_from_a_path_that_drops_large_packets() {
        assert_eq!(problem(&[(0, 1316), (0, 188)]), "");
        let lossy = problem(&[(0, 1316), (9, 376), (0, 1316), (5, 188)]);
        assert!(
            lossy.starts_with("14 of the camera's last 17") && lossy.contains("bitrate"),
            "{lossy}"
        );
        for start in [&[(0, 1316)][..], &[]] {
            let narrow = problem(&[start, &[(9, 376), (4, 1128), (5, 188)]].concat());
            assert!(narrow.contains("over 1128 bytes") && !narrow.contains("bitrate"), "{narrow}");
        }
    }
}
