//! What both H.264 encoders must do, and what ours does better.

use panorelay_proto::unit::{Frame, is_refresh};

use super::h264::OpenH264;
use super::interface::LayerErrors;
use super::{Codec, Coded, Decoder, Encoder, Layers};
use crate::{Picture, Size};

/// Waves that zoom and drift by `speed` pixels a frame, and a still square of noise that is new in each.
fn moving(size: Size, frame: Frame, speed: f32, noisy_side: usize) -> Picture {
    let (mut picture, mut random) = (Picture::new(size), fastrand::Rng::with_seed(frame.into()));
    let (shift, zoom) = (speed * frame as f32, 1.0 + frame as f32 / 300.0);
    for (plane, samples) in picture.planes_mut().into_iter().enumerate() {
        let width = size.of_plane(plane).width;
        for (at, sample) in samples.iter_mut().enumerate() {
            let place = [at % width, at / width].map(|it| it * size.width / width);
            let [x, y] =
                [(place[0], shift), (place[1], -0.6 * shift)].map(|it| it.0 as f32 * zoom + it.1);
            let wave = (x / 5.0 + (y / 9.0).sin()).sin() + (y / 4.0 + (x / 13.0).cos()).sin();
            let is_noisy = place.iter().all(|it| (20..20 + noisy_side).contains(it));
            *sample = if is_noisy { random.u8(..) } else { (128.0 + 50.0 * wave) as u8 };
        }
    }
    picture
}

/// The encoder that this processor gets, and OpenH264's.
fn encoders(size: Size, layers: Layers, is_long_term: bool) -> [Box<dyn Encoder>; 2] {
    [
        Codec::H264.encoder_with(size, 30.0, layers, is_long_term).unwrap(),
        Box::new(OpenH264::new(size, 30.0, layers, is_long_term).unwrap()),
    ]
}

/// Encodes pictures, and checks every error that the encoder measures against what a decoder gets.
fn encode_and_check(
    encoder: &mut dyn Encoder,
    pictures: &[Picture],
    qp: f64,
    is_long_term: bool,
) -> Vec<Coded> {
    let mut decoder = Decoder::new(Codec::H264).unwrap();
    let encode = |(nth, picture): (Frame, &Picture)| {
        if is_long_term && is_refresh(nth) {
            encoder.refresh().unwrap();
        }
        let coded = encoder.encode(picture, nth, qp).unwrap();
        let mse = decoder.decode(&coded.bytes).unwrap().mse(picture);
        let is_same = (coded.mse - mse).abs() <= 1e-4 * mse.max(1.0);
        let size = picture.size();
        assert!(
            is_same || !LayerErrors::is_measured(nth),
            "{size} {qp} {nth}: {mse} {}",
            coded.mse
        );
        Coded { mse, ..coded }
    };
    (0..).zip(pictures).map(encode).collect()
}

#[test]
fn a_decoder_gets_the_very_pictures_that_the_encoder_predicts_from() {
    for size in [[160, 96], [128, 64], [16, 80], [80, 16]].map(Size::from) {
        for (qp, speed) in [(2.0, 0.3), (14.0, -7.0), (27.0, 1.7), (38.0, 40.0), (51.0, -2.0)] {
            let pictures = Vec::from_iter((0..29).map(|nth| moving(size, nth, speed, 25)));
            for mut encoder in encoders(size, Layers(1), false) {
                encode_and_check(&mut *encoder, &pictures, qp, false);
            }
        }
    }
}

#[test]
fn motion_is_followed_to_a_fraction_of_a_pixel() {
    let size = Size::from([320, 320]);
    for speed in [0.4, 1.3, 2.6] {
        for mut encoder in encoders(size, Layers(3), false) {
            let encode = |nth| encoder.encode(&moving(size, nth, speed, 0), nth, 30.0).unwrap();
            let bytes = Vec::from_iter((0..17).map(encode).map(|it| it.bytes.len()));
            assert!(bytes[1..].iter().sum::<usize>() < 2 * bytes[0], "{speed}: {bytes:?}");
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod own {
    use std::io::Write;
    use std::process::Command;

    use super::*;
    use crate::codec::own_h264::OwnH264;
    use crate::codec::tests::noise;

    /// All pictures of a stream, as ffmpeg decodes them. It must find nothing wrong.
    fn by_ffmpeg(units: &[Coded]) -> Vec<u8> {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        units.iter().for_each(|unit| file.write_all(&unit.bytes).unwrap());
        let mut command = Command::new("ffmpeg");
        command.args(["-v", "error", "-threads", "1", "-err_detect", "aggressive", "-f", "h264"]);
        command.arg("-i").arg(file.path()).args([
            "-fps_mode",
            "passthrough",
            "-f",
            "rawvideo",
            "-",
        ]);
        let output = command.output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stderr), "");
        output.stdout
    }

    #[test]
    fn any_size_quantiser_and_structure_is_decoded_alike_by_two_decoders() {
        let mut random = fastrand::Rng::with_seed(1);
        for trial in 0..26 {
            let size = Size { width: 2 * random.usize(8..90), height: 2 * random.usize(8..60) };
            let (qp, is_long_term) = (f64::from(2 * trial) + random.f64(), trial % 3 == 0);
            let layers = Layers(if is_long_term { 3 } else { random.u8(1..=4) });
            let Some(mut encoder) = OwnH264::new(size, 30.0, layers, is_long_term) else { return };
            let speed = 240.0 * (random.f32() - 0.5).powi(3);
            let picture = |nth| match nth {
                20 | 21 => noise(size, nth.into()),
                _ => moving(size, nth, speed, 25),
            };
            let pictures = Vec::from_iter((0..43).map(picture));
            let units = encode_and_check(&mut encoder, &pictures, qp, is_long_term);
            let mut decoder = Decoder::new(Codec::H264).unwrap();
            let decoded = units.iter().map(|it| decoder.decode(&it.bytes).unwrap());
            let samples = Vec::from_iter(decoded.flat_map(|it| it.bytes().to_vec()));
            assert!(samples == by_ffmpeg(&units), "{size} {qp} {layers:?}");
        }
    }

    #[test]
    fn rows_that_count_more_get_less_error_and_decoders_follow_each_change_of_quantiser() {
        let size = Size::from([96, 160]);
        let pictures = Vec::from_iter((0..15).map(|nth| moving(size, nth, 1.7, 25)));
        // The last two span all quantisers, so that a change wraps around.
        for (qp, contrast) in [(12.0, 4.0), (30.0, 4.0), (44.0, 4.0), (26.0, 30.0), (26.0, 400.0)] {
            let Some(mut encoder) = OwnH264::new(size, 30.0, Layers(3), false) else { return };
            let weight = |row: usize| if row % 4 < 2 { contrast } else { 1.0 / contrast };
            encoder.weigh_rows(&|height| weight((height * 10.0) as usize));
            let (mut decoder, mut errors) = (Decoder::new(Codec::H264).unwrap(), [0.0; 10]);
            let (mut units, mut samples) = (Vec::new(), Vec::new());
            for (nth, picture) in (0..).zip(&pictures) {
                let coded = encoder.encode(picture, nth, qp).unwrap();
                let decoded = decoder.decode(&coded.bytes).unwrap();
                errors = [0.0; 10];
                let luma = decoded.planes()[0].iter().zip(picture.planes()[0]);
                for (at, (&one, &other)) in luma.enumerate() {
                    errors[at / (96 * 16)] +=
                        f64::from(one.abs_diff(other)).powi(2) / (96.0 * 16.0);
                }
                let weighed: f64 = (0..10).map(|row| errors[row] * weight(row)).sum();
                let mse = weighed / (0..10).map(weight).sum::<f64>();
                let is_same = (coded.mse - mse).abs() <= 1e-5 * mse;
                assert!(is_same || !LayerErrors::is_measured(nth), "{qp} {contrast} {nth}");
                samples.extend_from_slice(decoded.bytes());
                units.push(coded);
            }
            assert!(samples == by_ffmpeg(&units), "{qp} {contrast}");
            assert!(2.0 * (errors[4] + errors[5]) < errors[6] + errors[7], "{qp}: {errors:?}");
        }
    }

    #[test]
    fn it_takes_fewer_bytes_than_openh264_for_less_error() {
        let size = Size::from([160, 160]);
        let Some(mut own) = OwnH264::new(size, 30.0, Layers(1), false) else { return };
        let mut other = OpenH264::new(size, 30.0, Layers(1), false).unwrap();
        let pictures = Vec::from_iter((0..17).map(|nth| moving(size, nth, 1.3, 0)));
        // At one quantiser ours spends more bytes on a far smaller error.
        let encoders = [(&mut own as &mut dyn Encoder, 33.0), (&mut other, 30.0)];
        let [own, other] = encoders.map(|(encoder, qp)| {
            let units = encode_and_check(encoder, &pictures, qp, false);
            let bytes: usize = units.iter().map(|it| it.bytes.len()).sum();
            (bytes, units.iter().map(|it| it.mse).sum::<f64>())
        });
        assert!(own.0 < other.0 && own.1 < other.1, "{own:?} {other:?}");
    }

    #[test]
    fn a_frame_whose_parent_was_not_encoded_is_refused() {
        let picture = Picture::new(Size::from([32, 32]));
        let Some(mut own) = OwnH264::new(picture.size(), 30.0, Layers(3), false) else { return };
        assert!(own.encode(&picture, 1, 30.0).is_err());
        own.encode(&picture, 0, 30.0).unwrap();
        assert!(own.encode(&picture, 3, 30.0).is_err() && own.refresh().is_err());
    }
}

/// The bytes of a keyframe of noise and of the next frame, at the finest quantiser. None without our own encoder.
#[cfg(target_arch = "x86_64")]
fn bytes_of_noise(size: Size) -> Option<[usize; 2]> {
    let mut encoder = super::own_h264::OwnH264::new(size, 30.0, Layers(1), false)?;
    let pictures = [1, 2].map(|seed| super::tests::noise(size, seed));
    let coded = encode_and_check(&mut encoder, &pictures, 1.0, false);
    Some([0, 1].map(|nth| coded[nth].bytes.len()))
}

#[test]
#[cfg(target_arch = "x86_64")]
fn no_frame_is_larger_than_its_level_allows() {
    // Level 3 has 40,500 macroblocks a second, and a ratio of at least 2.
    let Some([first, later]) = bytes_of_noise(Size { width: 480, height: 640 }) else { return };
    assert!((192 * 900..=192 * 1200).contains(&first), "{first}");
    assert!((192 * 900..=192 * 40_500 / 30).contains(&later), "{later}");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn no_macroblock_has_more_than_3200_bits() {
    let Some([_, later]) = bytes_of_noise(Size { width: 64, height: 64 }) else { return };
    assert!((16 * 2000..=16 * 3200).contains(&(8 * later)), "{later}");
}
