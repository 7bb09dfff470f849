//! An input gives its camera's own coded pictures, where they are just what is tiled.

use std::path::Path;

use panorelay_media::{Input, OriginalChain, Source};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;

use super::{TIMEOUT, ffmpeg, next_picture};

const PLAIN: &str = "-c:v libx264 -preset veryfast -bf 0 -g 10 -pix_fmt yuv420p";

/// The pictures of a camera's 30 frames, and the bytes of their units of the original.
fn play(folder: &Path, name: &str, encoding: &str) -> (Vec<u8>, Vec<Option<Vec<u8>>>) {
    let path = folder.join(name).display().to_string();
    let sources = "-f lavfi -i testsrc2=s=384x192:r=30,noise=alls=9:allf=t -f lavfi -i sine";
    ffmpeg(&format!("-y {sources} -t 1 {encoding} -c:a aac {path}"));
    let mut input = Input::open(&path, &[], None, TIMEOUT).unwrap();
    let (mut chain, mut pictures, mut units) = (OriginalChain::default(), Vec::new(), Vec::new());
    while let Some(picture) = next_picture(&mut input) {
        let unit = chain.next(input.original().cloned(), TakeId(1), units.len() as u32, Time(0));
        if !input.origin().unwrap().is_still {
            pictures.extend_from_slice(picture.bytes());
        }
        units.push(unit.map(|unit| unit.bytes.to_vec()));
    }
    (pictures, units)
}

#[test]
fn its_units_decode_to_the_very_pictures_that_are_tiled_from_any_keyframe() {
    let folder = tempfile::tempdir().unwrap();
    let sliced = format!("{PLAIN} -slices 4 -b:v 3M -maxrate 3M -bufsize 1M -nal-hrd cbr");
    for (name, encoding) in
        [("a.flv", PLAIN), ("a.ts", PLAIN), ("b.flv", &sliced), ("b.ts", &sliced)]
    {
        let (pictures, units) = play(folder.path(), name, encoding);
        let units =
            Vec::from_iter(units.into_iter().skip_while(Option::is_none).map(Option::unwrap));
        let is_key = |unit: &Vec<u8>| unit[4] & 0x1f == 7;
        let last_key = units.iter().rposition(is_key).unwrap();
        for (first, count) in [(0, 30), (last_key, 10)] {
            let path = folder.path().join("units.h264");
            std::fs::write(&path, units[first..].concat()).unwrap();
            let decoded =
                ffmpeg(&format!("-i {} -fps_mode passthrough -f rawvideo -", path.display()));
            assert!(decoded.len() == count * 384 * 288 && pictures.ends_with(&decoded), "{name}");
        }
    }
}

#[test]
fn a_stream_that_a_browser_would_show_otherwise_or_late_has_no_unbroken_units() {
    let folder = tempfile::tempdir().unwrap();
    for encoding in [
        "-c:v libx264 -g 10 -bf 2 -b_strategy 0 -pix_fmt yuv420p",
        "-c:v libx265 -g 10 -bf 0 -pix_fmt yuv420p",
        &PLAIN.replace("yuv420p", "yuvj420p"),
        &PLAIN.replace("yuv420p", "yuv422p"),
        &PLAIN.replace("yuv420p", "yuv420p10"),
        &format!("{PLAIN} -colorspace smpte170m"),
        &format!("{PLAIN} -flags +ildct"),
        &format!("{PLAIN} -bsf:v h264_metadata=display_orientation=insert:rotate=180"),
        &format!("{PLAIN} -vf pad=iw+32:ih -bsf:v h264_metadata=crop_left=32"),
        &format!("{PLAIN} -vf pad=iw:ih+32 -bsf:v h264_metadata=crop_top=32"),
    ] {
        let (_, units) = play(folder.path(), "input.ts", encoding);
        let longest = units.split(Option::is_none).map(<[_]>::len).max();
        assert!(units.len() >= 30 && longest < Some(5), "{encoding}: {longest:?}");
    }
}
