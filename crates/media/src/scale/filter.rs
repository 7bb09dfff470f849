//! What a scaler is told: how to interpolate, and what to make of each axis.

/// An interpolation kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Filter {
    /// What a player enlarges with.
    Bilinear,
    CatmullRom,
    /// A cubic that sharpens, to make up for a later bilinear enlargement.
    SharpCubic,
}

impl Filter {
    /// The weight of a sample that is so many samples away.
    pub fn weight(self, distance: f64) -> f64 {
        match self {
            Self::Bilinear => (1.0 - distance.abs()).max(0.0),
            Self::CatmullRom => cubic(distance, -0.5),
            Self::SharpCubic => cubic(distance, -1.2),
        }
    }

    /// The distance from which on the weight is 0.
    pub fn support(self) -> f64 {
        if self == Self::Bilinear { 1.0 } else { 2.0 }
    }
}

/// Keys's cubic convolution kernel (1981), which has this slope at a distance of 1.
fn cubic(distance: f64, slope: f64) -> f64 {
    match distance.abs() {
        x if x < 1.0 => ((slope + 2.0) * x - (slope + 3.0)) * x * x + 1.0,
        x if x < 2.0 => slope * (((x - 5.0) * x + 8.0) * x - 4.0),
        _ => 0.0,
    }
}

/// How one axis is scaled.
#[derive(Clone, Copy, Debug)]
pub struct Axis {
    /// How many samples the source has.
    pub from: usize,
    /// The edges of the part that is taken, in those samples.
    pub part: [f64; 2],
    /// How many samples are made of that.
    pub to: usize,
}
