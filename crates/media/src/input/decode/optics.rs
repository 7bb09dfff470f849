//! What a camera's owner says of its pictures, since their stream does not.

/// What is known of pictures beyond their stream.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Optics {
    /// With the field of view of each lens, pictures that look like dual fisheye are stitched.
    pub fisheye_fov_deg: Option<f32>,
    /// Whether pictures that state no projection are whole spheres, whatever their proportions.
    pub is_equirectangular: bool,
}
