//! Marks an MP4 as a 360-degree video, which ffmpeg's command line cannot do.
//!
//! Both versions of the Spherical Video metadata are written, as players differ in which they read.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};

/// Names version 1's box, which goes in the track.
const V1_UUID: u128 = 0xffcc_8263_f855_4a93_8814_587a_0252_1fdd;
const V1_XML: &str = concat!(
    r#"<?xml version="1.0"?><rdf:SphericalVideo "#,
    r#"xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#" "#,
    r#"xmlns:GSpherical="http://ns.google.com/videos/1.0/spherical/">"#,
    "<GSpherical:Spherical>true</GSpherical:Spherical>",
    "<GSpherical:Stitched>true</GSpherical:Stitched>",
    "<GSpherical:StitchingSoftware>panorelay</GSpherical:StitchingSoftware>",
    "<GSpherical:ProjectionType>equirectangular</GSpherical:ProjectionType>",
    "</rdf:SphericalVideo>",
);
/// From the movie to the first track's sample entry, where version 2's box goes.
const SAMPLE_ENTRY: [&[u8; 4]; 7] = [b"moov", b"trak", b"mdia", b"minf", b"stbl", b"stsd", b"avc1"];

/// Marks a file whose first track is the picture, and whose index is at the front, before some free room.
/// The index can then grow without moving any of the media that it points to.
pub fn mark(file: &mut File) -> io::Result<()> {
    read_box(file, b"ftyp")?;
    let start = file.stream_position()?;
    let mut movie = read_box(file, b"moov")?;
    let room = movie.len() + read_box(file, b"free")?.len();

    let v1 = boxed(b"uuid", &[&V1_UUID.to_be_bytes(), V1_XML.as_bytes()]);
    // The zeros are each box's version and flags, then no rotation and no cropping.
    let projection = boxed(b"proj", &[&boxed(b"prhd", &[&[0; 16]]), &boxed(b"equi", &[&[0; 20]])]);
    let v2 = boxed(b"sv3d", &[&boxed(b"svhd", &[&[0; 4], b"panorelay\0"]), &projection]);
    append(&mut movie, &SAMPLE_ENTRY, v2).ok_or(ErrorKind::InvalidData)?;
    append(&mut movie, &SAMPLE_ENTRY[..2], v1).ok_or(ErrorKind::InvalidData)?;
    let left = room.checked_sub(movie.len() + 8).ok_or(ErrorKind::InvalidData)?;
    file.seek(SeekFrom::Start(start))?;
    file.write_all(&[movie, boxed(b"free", &[&vec![0; left]])].concat())
}

/// The next box, which must have this name.
fn read_box(file: &mut File, name: &[u8; 4]) -> io::Result<Vec<u8>> {
    let mut header = [[0; 4]; 2];
    file.read_exact(header.as_flattened_mut())?;
    let body_len = u32::from_be_bytes(header[0]).checked_sub(8).filter(|_| &header[1] == name);
    let mut body = vec![0; body_len.ok_or(ErrorKind::InvalidData)? as usize];
    file.read_exact(&mut body).map(|()| boxed(name, &[&body]))
}

fn boxed(name: &[u8; 4], parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&(8 + body.len() as u32).to_be_bytes()[..], name, &body].concat()
}

/// Adds `child` at the end of the box that `path` leads to, and grows every box on the way.
fn append(bytes: &mut Vec<u8>, path: &[&[u8; 4]], child: Vec<u8>) -> Option<()> {
    let len_at = |bytes: &[u8], at: usize| {
        Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?) as usize).filter(|&len| len >= 8)
    };
    let (mut at, mut end) = (0, 0);
    for &name in path {
        while bytes.get(at + 4..at + 8)? != name {
            at += len_at(bytes, at)?;
        }
        end = at + len_at(bytes, at)?;
        bytes[at..at + 4].copy_from_slice(&((end - at + child.len()) as u32).to_be_bytes());
        // A sample description has a version and a count before its children.
        at += if name == b"stsd" { 16 } else { 8 };
    }
    (end <= bytes.len()).then(|| drop(bytes.splice(end..end, child)))
}
