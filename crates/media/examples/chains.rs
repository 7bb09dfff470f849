//! Prints one track as JSON, for the browsers' test of chains (`web/test/browser/chains.test.ts`).
//!
//! `cargo run -p panorelay-media --example chains -- CODEC`
//!
//! The camera stands and then walks, so the track has refresh frames and more than one size.

use panorelay_media::{Codec, Decoder, Format, Scene, Settings, Source, SphereEncoder};
use panorelay_proto::sphere::{Layout, Projection, Tile};
use panorelay_proto::unit::{Level, TakeId, Track};
use panorelay_proto::units::{Rate, Time};
use serde_json::json;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let codec: Codec = std::env::args().nth(1).ok_or("usage: chains CODEC")?.parse()?;
    let layout = Layout::grid(Projection::Erp, 2, 1);
    let format = Format { layout, width: 480, fps: 30.0, top_rate: Some(Rate::mbps(0.6)) };
    let (mut scene, track) = (Scene::new(format.fps), Track::of(Tile(0), Level::Low));
    let settings = Settings { codec, ..Settings::default() };
    let mut encoder = SphereEncoder::new(TakeId(1), &format, &mut scene, settings)?;
    encoder.set_budget(Rate::UNLIMITED, |other| other == track);
    let (mut decoder, mut units) = (Decoder::new(codec)?, Vec::new());
    for frame in 0..200 {
        if frame >= 100 {
            scene.advance()?;
        }
        let unit = encoder.encode(&scene, Time(0))?.pop().ok_or("a frame has units")?;
        let picture = decoder.decode(&unit.bytes)?;
        let add = |hash: u32, &sample: &u8| hash.wrapping_mul(31).wrapping_add(sample.into());
        units.push(json!({
            "parent": unit.header.parent,
            "bytes": unit.bytes[..],
            "size": picture.size().to_string(),
            "hash": picture.bytes().iter().fold(0, add),
        }));
    }
    println!("{}", json!({ "codec": codec.webcodecs_name(), "units": units }));
    Ok(())
}
