//! Tells whether an MPEG-TS stream (ITU-T H.222.0) can do without ffmpeg's parsers.
//!
//! ffmpeg finds the end of a PES packet that states no length only when the next begins, and its
//! parser then finds the end of the frame only when the next frame begins: two frames of delay.
//! Where each PES packet holds whole frames, the parser and its frame of delay can be left out.

const PACKET_BYTES: usize = 188;
const SYNC_BYTE: u8 = 0x47;

/// Whether, in the `start` of a stream, each PES packet is a whole picture or whole frames of AAC.
pub fn has_whole_frames(start: &[u8]) -> bool {
    let packets = start.as_chunks::<PACKET_BYTES>().0;
    packets.iter().all(|packet| packet[0] == SYNC_BYTE)
        && packets.iter().filter_map(pes_start).all(starts_frame)
}

/// The first bytes of the PES packet that starts in a transport packet, if one does.
fn pes_start(packet: &[u8; PACKET_BYTES]) -> Option<&[u8]> {
    let is_start = packet[1] & 0x40 != 0;
    let has_adaptation_field = packet[3] & 0x20 != 0;
    let header_bytes = if has_adaptation_field { 5 + usize::from(packet[4]) } else { 4 };
    let payload = packet.get(header_bytes..)?;
    (is_start && payload.starts_with(&[0, 0, 1])).then_some(payload)
}

fn starts_frame(pes: &[u8]) -> bool {
    let [_, _, _, stream_id, length_high, length_low, _, _, header_bytes, rest @ ..] = pes else {
        return false;
    };
    match (stream_id, rest.get(usize::from(*header_bytes)..)) {
        // A muxer that states lengths must split pictures of over 64 kB, and may do so only later.
        (0xe0..=0xef, Some([0, 0, 0, 1, ..])) => [*length_high, *length_low] == [0, 0],
        // The sync word of ADTS (ISO/IEC 13818-7).
        (0xc0..=0xdf, Some([0xff, second, ..])) => second & 0xf6 == 0xf0,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn stream(options: &str) -> Vec<u8> {
        let inputs = "-v error -f lavfi -i testsrc=s=64x32 -f lavfi -i sine=r=48000 -t 1";
        let arguments = format!("{inputs} -c:v libx264 {options} -f mpegts -");
        let output = Command::new("ffmpeg").args(arguments.split(' ')).output().unwrap();
        assert!(output.status.success());
        output.stdout
    }

    #[test]
    fn parsers_are_left_out_only_where_that_is_safe() {
        assert!(has_whole_frames(&stream("-c:a aac")));
        assert!(has_whole_frames(&stream("-an")));
        assert!(!has_whole_frames(&stream("-c:a aac -omit_video_pes_length 0")));
        assert!(!has_whole_frames(&stream("-c:a libopus")));
        assert!(!has_whole_frames(&stream("-c:a aac")[1..]));
    }
}
