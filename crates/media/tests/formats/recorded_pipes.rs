//! A pipe gives the same frames whether it is recorded or not.

use crate::chart::{BT709, H264, changing, ffmpeg, remuxed};
use crate::ways::Way;

#[test]
fn a_recorded_pipe_has_the_same_frames_and_samples() {
    let fragments = "-movflags frag_keyframe+empty_moov";
    for (fps, encoding, extension) in [
        (30, "-c:v libx264 -bf 3 -c:a aac", "mkv"),
        (60, "-c:v libx264 -bf 3 -c:a pcm_s16le", "mkv"),
        (30, "-c:v libx264 -bf 3 -c:a aac", "nut"),
        (30, &format!("-c:v libx264 -bf 3 -c:a aac {fragments}"), "mp4"),
        (30, &format!("-c:v mpeg4 -c:a aac {fragments} -g 90"), "mp4"),
        (50, "-c:v libvpx -c:a libopus", "webm"),
        (25, "-c:v libtheora -c:a libvorbis", "ogg"),
        (25, "-c:v mjpeg -c:a pcm_s16le", "avi"),
    ] {
        let sources = format!("-f lavfi -i testsrc2=s=256x128:r={fps} -f lavfi -i sine=r=48000");
        let clip = ffmpeg(&format!("{sources} -t 3 -ac 2 {encoding}"), extension);
        let [plain, logged] =
            [Way::Pipe, Way::Logged].map(|way| way.play_at_own_rate(&clip).unwrap());
        let case = format!("{encoding} in {extension}");
        assert_eq!(logged.pictures.len(), plain.pictures.len(), "{case}");
        assert_eq!(logged.sound.len(), plain.sound.len(), "{case}");
        // The log's times are whole milliseconds, for the pictures and for the sound.
        let differing = (0..=192).map(|from| {
            let samples = logged.sound[from..].iter().zip(&plain.sound[96..]);
            samples.filter(|(logged, plain)| (logged[0] - plain[0]).abs() > 0.001).count()
        });
        let least = differing.min().unwrap();
        assert!(least <= 96, "{case}: {least} samples differ");
    }
}

#[test]
fn a_pipe_that_is_encoded_again_follows_a_change_of_size() {
    let (small, reordered) = (format!("scale=128x64,{BT709}"), format!("{H264} -bf 2"));
    let clip = remuxed(&changing([(&small, &reordered), (BT709, &reordered)], "ts"), "h264");
    Way::Logged.shows_chart("a change of size", &clip, 20);
    let [plain, logged] = [Way::Pipe, Way::Logged].map(|way| way.play(&clip).unwrap().widths);
    assert_eq!((logged.first(), logged.last()), (Some(&128), Some(&256)));
    assert_eq!(logged, plain);
}

#[test]
fn its_sound_goes_on_across_that_change() {
    let sizes = ["scale=128x64", "scale=256x128"].map(|scale| format!("{scale},{BT709}"));
    let stream = changing(sizes.each_ref().map(|it| (&**it, "-c:v mpeg2video -r 25 -q 2")), "ts");
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, stream).unwrap();
    let sources = format!("-i {} -f lavfi -i sine=r=48000:d=2", file.path().display());
    let clip = ffmpeg(&format!("{sources} -c:v copy -ac 2 -c:a pcm_s16le"), "nut");
    let [plain, logged] = [Way::Pipe, Way::Logged].map(|way| way.play_at_own_rate(&clip).unwrap());
    assert_eq!(logged.widths.last(), Some(&256));
    assert!(logged.sound == plain.sound);
}
