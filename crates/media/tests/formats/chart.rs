//! Clips of a chart in which every cell has a colour of its own, and the boxes that mark an MP4.

use std::process::Command;

use panorelay_media::Picture;

pub const BT709: &str = "scale=out_color_matrix=bt709,format=yuv420p";
pub const H264: &str = "-c:v libx264 -preset ultrafast -crf 10 -g 5";
pub const HEVC: &str =
    "-c:v libx265 -preset ultrafast -crf 5 -x265-params log-level=none:keyint=5:bframes=0";
/// Ten frames, in which red rises to the right, green downwards, and blue alternates.
pub const SOURCE: &str = "-f lavfi -i color=s=8x4:r=10:d=1,format=gbrp,\
    geq=r=40+20*X:g=50+40*Y:b=60+100*mod(X+Y\\,2),scale=256x128:flags=neighbor,format=gbrp,setsar=1";

/// The file with this extension that ffmpeg makes.
pub fn ffmpeg(arguments: &str, extension: &str) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("clip").with_extension(extension);
    let mut command = Command::new("ffmpeg");
    let output =
        command.args(["-v", "error"]).args(arguments.split_whitespace()).arg(&path).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    std::fs::read(path).unwrap()
}

/// The chart after a filter.
pub fn clip(filter: &str, encoding: &str, extension: &str) -> Vec<u8> {
    ffmpeg(&format!("{SOURCE} -vf {filter} {encoding}"), extension)
}

/// Twenty frames of FLV or MPEG-TS, whose encoder gets another filter and encoding after ten.
pub fn changing(parts: [(&str, &str); 2], extension: &str) -> Vec<u8> {
    let [first, second] = [0, 1].map(|nth| {
        clip(parts[nth].0, &format!("{} -output_ts_offset {nth}", parts[nth].1), extension)
    });
    [&first, &second[if extension == "flv" { 13 } else { 0 }..]].concat()
}

/// The same packets in a file with another extension.
pub fn remuxed(clip: &[u8], extension: &str) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, clip).unwrap();
    ffmpeg(&format!("-i {} -c copy", file.path().display()), extension)
}

/// The red, green and blue of the chart's cell in this column and row.
pub fn cell([column, row]: [usize; 2]) -> [f32; 3] {
    [40 + 20 * column, 50 + 40 * row, 60 + 100 * ((column + row) % 2)].map(|it| it as f32)
}

/// How far a picture is from `rgb`, in steps of 255, in the middle of one of its 8 by 4 cells.
pub fn error_at(picture: &Picture, [column, row]: [usize; 2], rgb: [f32; 3]) -> f32 {
    let [y, u, v] = [(0, 1), (1, 2), (2, 2)].map(|(plane, step)| {
        let [width, height] =
            [picture.size().width, picture.size().height].map(|it| it.div_ceil(step));
        let at = (2 * row + 1) * height / 8 * width + (2 * column + 1) * width / 16;
        f32::from(picture.planes()[plane][at])
    });
    let (y, u, v) = (1.164 * (y - 16.0), u - 128.0, v - 128.0);
    let seen = [y + 1.793 * v, y - 0.213 * u - 0.533 * v, y + 2.112 * u];
    seen.iter().zip(rgb).map(|(seen, right)| (seen - right).abs()).fold(0.0, f32::max)
}

/// The largest error of any cell.
pub fn error(picture: &Picture) -> f32 {
    let cells = (0..32).map(|nth| [nth % 8, nth / 8]);
    cells.map(|at| error_at(picture, at, cell(at))).fold(0.0, f32::max)
}

pub fn mp4_box(kind: &[u8], body: &[u8]) -> Vec<u8> {
    [&(8 + body.len() as u32).to_be_bytes(), kind, body].concat()
}

/// Spherical Video V2's metadata, with yaw, pitch and roll in degrees, and a box for the projection.
pub fn sphere_box(pose: [i32; 3], projection: &[u8], body: &[u8]) -> Vec<u8> {
    let pose = [&[0; 4], pose.map(|it| (it << 16).to_be_bytes()).as_flattened()].concat();
    let projection = [mp4_box(b"prhd", &pose), mp4_box(projection, body)].concat();
    mp4_box(b"sv3d", &[mp4_box(b"svhd", b"\0\0\0\0test\0"), mp4_box(b"proj", &projection)].concat())
}

/// An MP4 whose index is at its end, with more boxes in the sample entry of this kind.
pub fn with_boxes(mut file: &[u8], entry: &[u8], boxes: &[u8]) -> Vec<u8> {
    let mut rebuilt = Vec::new();
    while let Some(&size) = file.first_chunk() {
        let (kind, body) =
            file.split_off(..u32::from_be_bytes(size) as usize).unwrap()[4..].split_at(4);
        let body = match kind {
            b"moov" | b"trak" | b"mdia" | b"minf" | b"stbl" => with_boxes(body, entry, boxes),
            b"stsd" => [&body[..8], &with_boxes(&body[8..], entry, boxes)].concat(),
            _ if kind == entry => [body, boxes].concat(),
            _ => body.into(),
        };
        rebuilt.extend(mp4_box(kind, &body));
    }
    rebuilt
}
