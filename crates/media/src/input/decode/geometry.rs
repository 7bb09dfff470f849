//! Makes a whole, upright sphere for one eye of a picture, going by what its stream says.

use glam::{EulerRot, Mat3};
use panorelay_proto::sphere::Projection;

use super::description::{Shape, Sphere};
use super::optics::Optics;
use super::warp::{Sight, Warp};
use crate::{Error, Picture, Size};

/// How far from 2:1 a picture may be, as some cameras round their sizes to whole macroblocks.
const SHAPE_TOLERANCE: f64 = 0.01;
/// The shortest side that leaves each eye's colour two samples to interpolate between.
const MIN_SIDE: usize = 8;

/// What is done to the pictures of one shape.
pub enum Geometry {
    Keep,
    /// One eye is cut out, by its left, top, right and bottom edge.
    Crop([f64; 4]),
    Warp(Box<Warp>),
}

impl Geometry {
    /// The error says why such pictures cannot be shown rightly.
    pub fn new(shape: &Shape, optics: Optics) -> Result<Self, Error> {
        let Size { width, height } = shape.size;
        if width.min(height) < MIN_SIDE || width.max(height) > Size::MAX_SIDE {
            return Err(Error::Unreadable(format!("{} is beyond what can be sent", shape.size)));
        }
        let eye = left_eye(shape)?;
        let uncut = eye.map_or(Self::Keep, Self::Crop);
        let Some(sphere) = &shape.sphere else {
            if !optics.is_equirectangular {
                check_proportions(shape, eye)?;
            }
            return Ok(uncut);
        };
        Ok(match (margins(sphere)?, sphere.pose_deg) {
            ([0.0, 0.0, 0.0, 0.0], [0.0, 0.0, 0.0]) => uncut,
            (margins, pose_deg) => {
                let eye = eye.unwrap_or([0.0, 0.0, 1.0, 1.0]);
                Self::Warp(upright(shape.size, eye, margins, pose_deg).into())
            }
        })
    }
}

/// The edges of the left eye's view. None if there is only one view.
fn left_eye(shape: &Shape) -> Result<Option<[f64; 4]>, Error> {
    let Some(stereo) = &shape.stereo else { return Ok(None) };
    let start = if stereo.is_inverted { 0.5 } else { 0.0 };
    match stereo.packing.as_str() {
        "2D" | "unspecified" => Ok(None),
        "side by side" => Ok(Some([start, 0.0, start + 0.5, 1.0])),
        "top and bottom" => Ok(Some([0.0, start, 1.0, start + 0.5])),
        other => Err(Error::Unreadable(format!(
            "it is stereoscopic, packed as \"{other}\": send one eye, or both top and bottom"
        ))),
    }
}

/// Without spherical metadata, only its proportions say that a picture is a whole sphere.
fn check_proportions(shape: &Shape, eye: Option<[f64; 4]>) -> Result<(), Error> {
    // Scalers leave odd pixel aspects on pictures that were made 2:1 on purpose.
    let is_whole = |size: Size| {
        let aspects =
            [1.0, shape.pixel_aspect].map(|it| it * size.width as f64 / size.height as f64);
        aspects.iter().any(|aspect| (aspect / 2.0 - 1.0).abs() <= SHAPE_TOLERANCE)
    };
    match eye.map(|eye| shape.size.cell(eye).1) {
        None if is_whole(shape.size) => Ok(()),
        None => Err(Error::NotEquirectangular(shape.size)),
        // Eyes that are stacked may be squeezed. Squares side by side are usually half spheres.
        Some(eye)
            if is_whole(eye) || (eye.height < shape.size.height - 1 && is_whole(shape.size)) =>
        {
            Ok(())
        }
        Some(eye) => Err(Error::Unreadable(format!(
            "it is stereoscopic with {eye} for each eye, and does not say how much of the sphere \
             that shows: send one eye, or eyes that are twice as wide as they are high"
        ))),
    }
}

fn margins(sphere: &Sphere) -> Result<[f32; 4], Error> {
    match sphere.projection.as_str() {
        "equirectangular" | "tiled equirectangular" => Ok(sphere.margins),
        "half equirectangular" => Ok([0.25, 0.0, 0.25, 0.0]),
        other => Err(Error::Unreadable(format!(
            "its projection is \"{other}\": set the camera to stitched, equirectangular output"
        ))),
    }
}

/// Puts an eye's view in its place on the sphere, at its own resolution up to 8K.
fn upright(size: Size, eye: [f64; 4], margins: [f32; 4], pose_deg: [f32; 3]) -> Warp {
    let spans = [0, 1].map(|axis| 1.0 - margins[axis] - margins[axis + 2]);
    let quarter = (size.cell(eye).1.width as f32 / spans[0] / 4.0).round() as usize;
    let width = 4 * quarter.clamp(1, Size::MAX_SIDE / 8);
    // The pose moves the picture's middle to the right, then up, and then tilts it clockwise.
    let [yaw, pitch, roll] = pose_deg.map(f32::to_radians);
    let to_picture = Mat3::from_euler(EulerRot::YXZ, yaw, -pitch, -roll).transpose();
    let eye = eye.map(|edge| edge as f32);
    Warp::new(size, Size { width, height: width / 2 }, |direction| {
        let on_sphere = Projection::Erp.place(to_picture * direction);
        let [across, down] = [(0, size.width), (1, size.height)].map(|(axis, side)| {
            let share = (on_sphere[axis] - margins[axis]) / spans[axis];
            // No colour may come from the other eye.
            let (start, end, inset) = (eye[axis], eye[axis + 2], 1.0 / side as f32);
            let place = (start + share * (end - start)).clamp(start + inset, end - inset);
            (0.0..=1.0).contains(&share).then_some(place)
        });
        Some(Sight { place: [across?, down?], overlap: None })
    })
}

/// Replaces the later field of an interlaced picture by the mean of the rows around it.
pub fn deinterlace(picture: &mut Picture, first_field: usize) {
    let size = picture.size();
    for (plane, samples) in picture.planes_mut().into_iter().enumerate() {
        let Size { width, height } = size.of_plane(plane);
        for row in (1 - first_field..height).step_by(2) {
            let (before, rest) = samples.split_at_mut(row * width);
            let (own, after) = rest.split_at_mut(width);
            let (above, below) = (before.rchunks(width).next(), after.chunks(width).next());
            let Some((above, below)) = above.or(below).zip(below.or(above)) else { continue };
            for (own, (&above, &below)) in own.iter_mut().zip(above.iter().zip(below)) {
                *own = above.midpoint(below);
            }
        }
    }
}
