//! What an input makes of real streams: colours, timing and sound.

mod backlog;
mod bitrate;
mod camera;
mod changed_clock;
mod crashes;
mod damage;
mod endings;
mod fields;
mod gaps;
mod late_sound;
mod moves;
mod omissions;
mod originals;
mod pushed;
mod slowing;
mod talk;
mod timing;
mod units;
mod ways;

use std::io::{Cursor, Write};
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use panorelay_media::{Advance, Container, Format, Input, Picture, Push, Size, Source};
use panorelay_proto::sphere::Layout;
use panorelay_proto::sphere::Projection;
use panorelay_proto::sphere::Tile;

const SIZE: Size = Size { width: 384, height: 192 };
const TIMEOUT: Duration = Duration::from_secs(120);

fn ffmpeg(arguments: &str) -> Vec<u8> {
    let output = Command::new("ffmpeg").args(["-v", "error"]).args(arguments.split(' ')).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

fn file(source: &str, encoding: &str) -> Input {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("input.mkv").display().to_string();
    ffmpeg(&format!("-f lavfi -i {source} -t 0.5 {encoding} {path}"));
    Input::open(&path, &[], None, TIMEOUT).unwrap()
}

/// The whole of the next picture.
fn next_picture(input: &mut Input) -> Option<Picture> {
    let layout = Layout::grid(Projection::Erp, 1, 1);
    input.prepare(&Format { layout, width: SIZE.width, fps: input.fps(), top_rate: None });
    loop {
        match input.advance().unwrap() {
            Advance::Frame => break,
            Advance::Stalled | Advance::Overtaken => {}
            Advance::Ended => return None,
        }
    }
    let mut picture = Picture::new(SIZE);
    input.paint(Tile(0), &mut picture);
    Some(picture)
}

#[test]
fn colours_become_bt709_in_the_limited_range() {
    // RGB 200, 40, 90 by the equations of BT.709.
    const EXPECTED: [u8; 3] = [83, 134, 196];
    let source = format!("color=0xC8285A:s={SIZE},format=rgb24");
    let hdr = "zscale=pin=bt709:tin=bt709:p=bt2020:t=smpte2084:m=bt2020nc:r=tv:npl=203";
    for (encoding, tolerance) in [
        ("-vf scale=out_color_matrix=bt709,format=yuv420p", 2),
        ("-vf scale=out_color_matrix=bt709,format=yuv420p -c:v libx265", 2),
        ("-vf scale=out_color_matrix=bt601,format=yuv420p -colorspace smpte170m", 2),
        ("-vf scale=out_color_matrix=bt601,format=yuvj420p -colorspace bt470bg", 2),
        ("-vf scale=out_color_matrix=bt709,format=yuvj420p -colorspace bt709", 2),
        ("-vf zscale=m=bt709:r=pc,format=yuv420p10 -colorspace bt709 -color_range pc", 2),
        ("-c:v mjpeg -pix_fmt yuvj422p", 2),
        ("-c:v png", 2),
        (&format!("-vf {hdr},format=yuv420p10 -c:v libx265"), 8),
    ] {
        let picture = next_picture(&mut file(&source, encoding)).unwrap();
        let seen = picture.planes().map(|plane| plane[plane.len() / 2]);
        let is_near = seen.iter().zip(EXPECTED).all(|(a, b)| a.abs_diff(b) <= tolerance);
        assert!(is_near, "{encoding}: {seen:?}");
    }
}

#[test]
fn a_crop_at_the_left_is_exact() {
    let source = "color=white:s=384x192:d=1,pad=416:192:32:0:black";
    let stream = ffmpeg(&format!(
        "-f lavfi -i {source} -c:v libx264 -x264-params crop-rect=32,0,0,0 -f flv -"
    ));
    let mut input = Push::probe(Container::Flv, Cursor::new(stream)).unwrap().decode(25.0).unwrap();
    assert_eq!(input.size(), SIZE);
    assert!(next_picture(&mut input).unwrap().planes()[0].iter().all(|&it| it > 200));
}

#[test]
fn a_live_picture_is_given_before_the_next_has_been_sent() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let name = format!("tcp://{}", listener.local_addr().unwrap());
    let (order, shades) = std::sync::mpsc::channel::<u8>();
    std::thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        writeln!(socket, "YUV4MPEG2 W384 H192 F25:1 Ip C420").unwrap();
        for shade in shades {
            socket.write_all(&[b"FRAME\n", &[shade; 384 * 288][..]].concat()).unwrap();
        }
    });
    (0..30).for_each(|_| order.send(50).unwrap());
    let mut input = Input::open(&name, &[], None, TIMEOUT).unwrap();
    while input.advance().unwrap() == Advance::Frame {}
    std::thread::spawn(move || {
        for shade in 100..=120 {
            order.send(shade).unwrap();
            std::thread::sleep(Duration::from_millis(100));
        }
        // The stream stays open, or its end would flush a frame that is held back.
        std::thread::park();
    });
    while next_picture(&mut input).unwrap().bytes()[0] != 120 {}
}

#[test]
fn a_slow_encoder_loses_no_sound_and_sound_stays_with_its_picture() {
    // A flash and a beep at the start of every second.
    let picture =
        format!("color=black:s={SIZE}:r=25,drawbox=c=white:t=fill:enable=lt(mod(t\\,1)\\,0.03)");
    let sound = "aevalsrc=lt(mod(t\\,1)\\,0.04)*sin(4000*t)/2:s=44100";
    for (container, encoding) in [
        (Container::Flv, "-c:v libx264 -c:a aac -f flv"),
        (Container::MpegTs, "-c:v libx265 -c:a aac -f mpegts"),
    ] {
        let stream =
            ffmpeg(&format!("-f lavfi -i {picture} -f lavfi -i {sound} -t 7.5 {encoding} -"));
        let push = Push::probe(container, Cursor::new(stream)).unwrap();
        assert_eq!((push.found().size, push.found().fps), (SIZE, 25.0));
        let mut input = push.decode(25.0).unwrap();
        let (mut flashes_ms, mut samples) = (Vec::new(), Vec::new());
        while let Some(picture) = next_picture(&mut input) {
            if picture.bytes()[0] > 128 {
                flashes_ms.push(samples.len() / 48);
                std::thread::sleep(Duration::from_millis(500));
            }
            samples.extend_from_slice(input.sound());
        }
        let loud = (0..samples.len()).filter(|&at| samples[at][0].abs() > 0.2).map(|at| at / 48);
        let loud: Vec<_> = loud.collect();
        let beeps_ms: Vec<_> = loud.chunk_by(|a, b| b - a < 100).map(|beep| beep[0]).collect();
        // The start of a live stream is skipped for as long as it took to open.
        let last = |times: &[usize]| times[times.len().saturating_sub(3)..].to_vec();
        let (flashes_ms, beeps_ms) = (last(&flashes_ms), last(&beeps_ms));
        assert!(flashes_ms.len() > 1 && flashes_ms.windows(2).all(|two| two[1] - two[0] == 1000));
        let in_step =
            flashes_ms.iter().rev().zip(beeps_ms.iter().rev()).all(|(a, b)| a.abs_diff(*b) <= 40);
        assert!(in_step && beeps_ms.len() > 1, "{encoding}: {flashes_ms:?} {beeps_ms:?}");
    }
}
