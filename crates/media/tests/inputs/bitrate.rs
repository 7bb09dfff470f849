//! An input knows the bitrate of its camera's pictures.

use panorelay_media::{Input, Source};

use super::{TIMEOUT, ffmpeg, next_picture};

#[test]
fn it_is_stated_or_measured_and_leaves_the_sound_out() {
    let folder = tempfile::tempdir().unwrap();
    for name in ["input.mp4", "input.ts", "input.flv"] {
        let path = folder.path().join(name).display().to_string();
        ffmpeg(&format!(
            "-f lavfi -i testsrc2=s=384x192:r=30,noise=alls=30:allf=t -f lavfi -i anoisesrc -ac 2 -t 6 \
             -c:v libx264 -preset ultrafast -b:v 600k -maxrate 600k -bufsize 100k -c:a aac -b:a 256k {path}"
        ));
        let mut input = Input::open(&path, &[], None, TIMEOUT).unwrap();
        for _ in 0..160 {
            next_picture(&mut input).unwrap();
        }
        let mbps = input.bitrate().unwrap().as_mbps();
        assert!((0.48..0.72).contains(&mbps), "{name}: {mbps}");
    }
}
