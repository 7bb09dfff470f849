//! Range, matrix, primaries, transfer function and depth. ffmpeg's `zscale` is the reference.

use crate::chart::{BT709, H264, HEVC, changing, clip, remuxed};
use crate::ways::{Way, is_refused, shows_chart};

/// The filter and the encoding for primaries, a transfer function, a matrix, a range and a sampling.
fn graded(codec: &str, tags: &str) -> (String, String) {
    let [p, t, m, r, sampling] = Vec::from_iter(tags.split(' ')).try_into().unwrap();
    let from = "pin=bt709:tin=bt709:min=gbr:rin=pc";
    let filter = format!("zscale={from}:p={p}:t={t}:m={m}:r={r}:npl=203,format={sampling}");
    (
        filter,
        format!("{codec} -color_primaries {p} -color_trc {t} -colorspace {m} -color_range {r}"),
    )
}

const ORDINARY: &str = "bt709 bt709 bt709 tv yuv420p";
const PQ: &str = "bt2020 smpte2084 bt2020nc tv yuv420p10";
const HLG: &str = "bt2020 arib-std-b67 bt2020nc tv yuv420p10";
const FULL_601: &str = "smpte170m smpte170m smpte170m pc yuv420p";

#[test]
fn every_grade_becomes_bt709() {
    for (tags, codec, extension) in [
        (PQ, HEVC, "ts"),
        (HLG, H264, "flv"),
        (FULL_601, H264, "flv"),
        ("bt2020 smpte2084 bt2020nc pc yuv420p12", HEVC, "ts"),
        ("bt2020 bt709 bt2020nc tv yuv422p10", H264, "ts"),
        ("smpte432 bt709 bt709 tv yuv444p", H264, "flv"),
        ("bt709 bt709 bt709 pc yuv420p10", HEVC, "ts"),
    ] {
        let (filter, encoding) = graded(codec, tags);
        shows_chart(tags, &clip(&filter, &encoding, extension), 10);
    }
}

#[test]
fn a_grade_that_changes_is_followed_from_its_first_picture() {
    for (tags, codec, extension) in [
        ([ORDINARY, HLG], HEVC, "ts"),
        ([PQ, ORDINARY], H264, "ts"),
        ([ORDINARY, FULL_601], H264, "flv"),
        ([FULL_601, ORDINARY], H264, "ts"),
    ] {
        let parts = tags.map(|tags| graded(codec, tags));
        let stream = changing(parts.each_ref().map(|(a, b)| (&**a, &**b)), extension);
        shows_chart(&tags.join(" to "), &stream, 20);
    }
}

#[test]
fn tags_end_with_the_encoder_that_gave_them() {
    for (tags, codec, extension) in [
        (HLG, HEVC, "ts"),
        (HLG, H264, "ts"),
        (FULL_601, H264, "flv"),
        (FULL_601, &format!("{H264} -bf 2"), "ts"),
    ] {
        let (filter, encoding) = graded(codec, tags);
        shows_chart(tags, &changing([(&filter, &encoding), (BT709, codec)], extension), 20);
    }
}

/// H.264 whose first half has the tags of full-range BT.601, and whose second half has none.
fn h264_whose_tags_end(extension: &str, b_frames: usize) -> Vec<u8> {
    let codec = format!("{H264} -bf {b_frames}");
    let (filter, encoding) = graded(&codec, FULL_601);
    remuxed(&changing([(&filter, &encoding), (BT709, &codec)], "ts"), extension)
}

#[test]
fn tags_of_h264_end_in_any_container() {
    for (extension, b_frames) in [("mp4", 2), ("mkv", 2), ("avi", 0), ("h264", 0), ("h264", 2)] {
        let file = h264_whose_tags_end(extension, b_frames);
        shows_chart(extension, &file, 20);
        if extension == "mkv" {
            Way::Socket.shows_chart(extension, &file, 20);
        }
    }
}

#[test]
fn colours_that_cannot_be_converted_are_refused_by_name() {
    is_refused(
        &clip(BT709, &format!("{H264} -x264-params colormatrix=YCgCo"), "flv"),
        "matrix ycgco",
    );
    is_refused(
        &clip(BT709, &format!("{H264} -x264-params transfer=log100"), "ts"),
        "function log100",
    );
}
