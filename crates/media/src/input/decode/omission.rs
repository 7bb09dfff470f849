//! Finds in ffmpeg's log that it has left out part of an input, after which it still exits with 0.

use super::command::is_live;

/// What demuxers and protocols say of an input that lacks bytes, which may be too few to show in its [length](super::length).
const CUT_SHORT: [&str; 2] = ["partial file", "Stream ends prematurely"];

/// Whether a line of the log shows that the input's proper end is logged as an error. So it is for MJPEG in
/// parts, and for HTTP that states no length.
pub fn hides_end(line: &str) -> bool {
    line.contains("Input #0, mpjpeg,") || line.contains(&format!(", should be {}", u64::MAX))
}

/// What a line of the log says has been left out of the input with this name, if anything.
pub fn told_by(line: &str, name: &str) -> Option<String> {
    if let Some((_, text)) = line.split_once("[warning] New ") {
        let kind =
            ["video", "audio"].into_iter().find(|it| text.starts_with(&format!("{it} stream")))?;
        return Some(format!(
            "a track of {kind} begins part way through the input, and was left out"
        ));
    }
    // ffmpeg keeps the last packet of the old PID until the input's end.
    if ["re-using", "reusing"]
        .iter()
        .any(|it| line.contains(&format!("{it} existing video stream")))
    {
        let way_out =
            "with no --ffmpeg-options but -f and -stream_loop, H.264 and HEVC are read whole";
        return Some(format!(
            "the input's PIDs change, and it has misplaced the picture before that: {way_out}"
        ));
    }
    // A live input has no length, and may end with any error.
    let (_, text) = line.split_once("[error] ").filter(|_| !is_live(name))?;
    let is_of_reading = text.strip_prefix(name).is_some_and(|it| it.starts_with(": "))
        || text.starts_with("Error during demuxing");
    (is_of_reading || CUT_SHORT.iter().any(|it| text.contains(it)))
        .then(|| format!("the input breaks off before its end ({})", text.trim()))
}
