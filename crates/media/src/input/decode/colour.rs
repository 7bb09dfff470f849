//! Converts any matrix, primaries, transfer function and depth to 8-bit BT.709.
//!
//! ffmpeg could do this only with a filter that is chosen before the stream is seen, and only if it
//! was built with `zscale`.

use glam::{Mat3A, Vec3A, Vec4};
use rayon::prelude::*;

use super::description::ColourTags;
use crate::{Error, Picture};

/// The chromaticities of red, green and blue. White is always taken to be D65.
type Primaries = [[f32; 2]; 3];
/// The shares of red and of blue in brightness.
type Weights = [f32; 2];

const BT709: (Primaries, Weights) = ([[0.64, 0.33], [0.3, 0.6], [0.15, 0.06]], [0.2126, 0.0722]);
const BT2020: (Primaries, Weights) =
    ([[0.708, 0.292], [0.17, 0.797], [0.131, 0.046]], [0.2627, 0.0593]);
/// The steps of the tables that stand in for transfer functions.
const STEPS: usize = 8192;

/// How a signal stands for light.
#[derive(Clone, Copy, PartialEq)]
enum Transfer {
    /// Any of the curves of ordinary video, sRGB among them, which browsers all draw alike.
    Gamma,
    Linear,
    Pq,
    Hlg,
}

impl Transfer {
    /// The light of a signal from 0 to 1, by ITU-R BT.1886 and BT.2100. White is 1, which in HDR is
    /// the 203 cd/m² of BT.2408.
    fn light(self, signal: f32) -> f32 {
        let signal = if self.is_hdr() { signal.clamp(0.0, 1.0) } else { signal };
        match self {
            Self::Gamma => signal.abs().powf(2.4).copysign(signal),
            Self::Linear => signal,
            Self::Pq => {
                let root = signal.powf(32.0 / 2523.0);
                let ratio = (128.0 * root - 107.0).max(0.0) / (2413.0 - 2392.0 * root);
                ratio.powf(8192.0 / 1305.0) * 10_000.0 / 203.0
            }
            Self::Hlg => {
                let scene = match signal {
                    ..=0.5 => signal * signal / 3.0,
                    _ => (((signal - 0.559_910_7) / 0.178_832_77).exp() + 0.284_668_92) / 12.0,
                };
                scene.powf(1.2) * 1000.0 / 203.0
            }
        }
    }

    fn is_hdr(self) -> bool {
        matches!(self, Self::Pq | Self::Hlg)
    }
}

/// The conversion of pictures that have the same tags.
pub struct Recolour {
    to_rgb: Mat3A,
    from_rgb: Mat3A,
    /// None if only the matrix differs from BT.709's.
    regrade: Option<Box<Regrade>>,
    is_bt709: bool,
}

/// The part of a conversion that is done in linear light.
struct Regrade {
    /// For signals from -0.5 to 1.5: a colour outside a narrow gamut may be inside BT.709's.
    to_light: [f32; STEPS],
    gamut: Mat3A,
    is_hdr: bool,
    /// By the square root of light, which leaves the dark enough steps.
    to_signal: [f32; STEPS],
}

impl Recolour {
    /// An untagged picture is taken to be BT.709, as players take any picture of this size to be.
    pub fn new(tags: &ColourTags) -> Result<Self, Error> {
        let transfer = transfer(&tags.transfer)?;
        let usual = if transfer.is_hdr() { BT2020 } else { BT709 };
        let primaries = primaries(&tags.primaries, usual.0)?;
        let weights =
            weights(&tags.matrix, if primaries == BT2020.0 { BT2020.1 } else { BT709.1 })?;
        let table = |of: &dyn Fn(f32) -> f32| {
            std::array::from_fn(|step| of(step as f32 / (STEPS - 1) as f32))
        };
        let regrade = (transfer != Transfer::Gamma || primaries != BT709.0).then(|| Regrade {
            to_light: table(&|share| transfer.light(2.0 * share - 0.5)),
            gamut: rgb_to_xyz(BT709.0).inverse() * rgb_to_xyz(primaries),
            is_hdr: transfer.is_hdr(),
            to_signal: table(&|root| root.powf(2.0 / 2.4)),
        });
        Ok(Self {
            to_rgb: rgb_to_yuv(weights).inverse(),
            from_rgb: rgb_to_yuv(BT709.1),
            is_bt709: regrade.is_none() && weights == BT709.1,
            regrade: regrade.map(Box::new),
        })
    }

    /// Whether samples of 8 bits need no conversion.
    pub fn is_bt709(&self) -> bool {
        self.is_bt709
    }

    /// Fills a picture from one of its size in the limited range: `yuv420p`, or `yuv420p10le`.
    pub fn apply(&self, from: &[u8], to: &mut Picture) {
        let deep = from.as_chunks::<2>().0;
        if from.len() == to.bytes().len() {
            self.convert(from, f32::from, to);
        } else if self.is_bt709 {
            for (to, from) in to.bytes_mut().iter_mut().zip(deep) {
                *to = ((u16::from_le_bytes(*from).min(1021) + 2) / 4) as u8;
            }
        } else {
            self.convert(deep, |it| f32::from(u16::from_le_bytes(it)) / 4.0, to);
        }
    }

    /// `level` gives a sample on the scale of 8 bits.
    fn convert<S: Copy + Sync>(
        &self,
        from: &[S],
        level: impl Fn(S) -> f32 + Sync,
        to: &mut Picture,
    ) {
        let (size, colour) = (to.size(), to.size().of_plane(1));
        let (from_y, rest) = from.split_at(size.area());
        let (from_u, from_v) = rest.split_at(colour.area());
        let [to_y, to_u, to_v] = to.planes_mut();
        let colours = to_u.par_chunks_mut(colour.width).zip(to_v.par_chunks_mut(colour.width));
        let bands = to_y.par_chunks_mut(2 * size.width).zip(from_y.par_chunks(2 * size.width));
        bands.zip(colours).enumerate().for_each(|(band, ((to_y, from_y), (to_u, to_v)))| {
            // An odd size has one row or column left over, which then counts twice.
            let below = to_y.len() - size.width;
            for column in 0..colour.width {
                let [u, v] = [from_u, from_v].map(|it| level(it[band * colour.width + column]));
                let (left, right) = (2 * column, (2 * column + 1).min(size.width - 1));
                let block = [left, right, below + left, below + right];
                let levels = Vec4::from_array(block.map(|at| level(from_y[at])));
                // The four share their colour, so only the darkest and the brightest are converted.
                let (low, high) = (levels.min_element(), levels.max_element());
                let dark = self.pixel(Vec3A::new(low - 16.0, u - 128.0, v - 128.0));
                let bright = self.pixel(Vec3A::new(high - 16.0, u - 128.0, v - 128.0));
                let shares = (levels - low) / (high - low).max(f32::EPSILON);
                let mut sum = Vec3A::ZERO;
                for (at, share) in block.into_iter().zip(shares.to_array()) {
                    let yuv = dark.lerp(bright, share);
                    to_y[at] = (yuv.x + 16.5) as u8;
                    sum += yuv;
                }
                [to_u[column], to_v[column]] = [sum.y, sum.z].map(|it| (it / 4.0 + 128.5) as u8);
            }
        });
    }

    #[inline(always)]
    fn pixel(&self, yuv: Vec3A) -> Vec3A {
        let rgb = self.to_rgb * yuv;
        let Some(regrade) = &self.regrade else { return self.from_rgb * rgb };
        let mut light = regrade.gamut * look_up(&regrade.to_light, rgb / 2.0 + 0.25);
        // Light above half of white is compressed smoothly, and keeps its hue.
        let peak = light.max_element();
        if regrade.is_hdr && peak > 0.5 {
            light *= (1.0 - 0.25 / peak) / peak;
        }
        self.from_rgb * look_up(&regrade.to_signal, light.max(Vec3A::ZERO).map(f32::sqrt))
    }
}

#[inline(always)]
fn look_up(table: &[f32; STEPS], values: Vec3A) -> Vec3A {
    let steps = values.clamp(Vec3A::ZERO, Vec3A::ONE) * (STEPS - 1) as f32 + 0.5;
    steps.map(|step| table[step as u16 as usize % STEPS])
}

fn transfer(tag: &str) -> Result<Transfer, Error> {
    let ordinary = ["bt709", "bt470", "bt1361", "bt2020", "smpte170m", "smpte240m", "iec61966"];
    let others = [
        ("linear", Transfer::Linear),
        ("smpte2084", Transfer::Pq),
        ("arib-std-b67", Transfer::Hlg),
    ];
    let known = [&ordinary.map(|name| (name, Transfer::Gamma))[..], &others].concat();
    meaning("transfer function", tag, &known, Transfer::Gamma)
}

fn primaries(tag: &str, untagged: Primaries) -> Result<Primaries, Error> {
    let smpte_c = [[0.63, 0.34], [0.31, 0.595], [0.155, 0.07]];
    let known = [
        ("bt709", BT709.0),
        ("bt2020", BT2020.0),
        ("bt470m", [[0.67, 0.33], [0.21, 0.71], [0.14, 0.08]]),
        ("bt470bg", [[0.64, 0.33], [0.29, 0.6], [0.15, 0.06]]),
        ("smpte170m", smpte_c),
        ("smpte240m", smpte_c),
        // DCI-P3 and Display P3.
        ("smpte43", [[0.68, 0.32], [0.265, 0.69], [0.15, 0.06]]),
    ];
    meaning("primaries", tag, &known, untagged)
}

fn weights(tag: &str, untagged: Weights) -> Result<Weights, Error> {
    let known = [
        ("bt709", BT709.1),
        // ffmpeg has converted RGB already.
        ("gbr", BT709.1),
        ("bt2020nc", BT2020.1),
        ("bt470bg", [0.299, 0.114]),
        ("smpte170m", [0.299, 0.114]),
        ("smpte240m", [0.212, 0.087]),
        ("fcc", [0.3, 0.11]),
    ];
    meaning("matrix", tag, &known, untagged)
}

fn meaning<T: Copy>(kind: &str, tag: &str, known: &[(&str, T)], untagged: T) -> Result<T, Error> {
    let all = known.iter().copied().chain([("unknown", untagged), ("reserved", untagged)]);
    let found = all.into_iter().find(|(name, _)| tag.starts_with(name));
    found.map(|(_, meaning)| meaning).ok_or_else(|| {
        Error::Unreadable(format!(
            "its colours have the {kind} {tag}, which cannot be converted: send BT.709 or BT.2020"
        ))
    })
}

/// From signals of 0 to 1, to the steps of the limited range above black and grey.
fn rgb_to_yuv([red, blue]: Weights) -> Mat3A {
    let y = Vec3A::new(red, 1.0 - red - blue, blue);
    let (u, v) = ((Vec3A::Z - y) / (1.0 - blue), (Vec3A::X - y) / (1.0 - red));
    Mat3A::from_cols(y * 219.0, u * 112.0, v * 112.0).transpose()
}

fn rgb_to_xyz(primaries: Primaries) -> Mat3A {
    let xyz = |[x, y]: [f32; 2]| Vec3A::new(x, y, 1.0 - x - y) / y;
    let [red, green, blue] = primaries.map(xyz);
    let shares = Mat3A::from_cols(red, green, blue).inverse() * xyz([0.3127, 0.329]);
    Mat3A::from_cols(red * shares.x, green * shares.y, blue * shares.z)
}
