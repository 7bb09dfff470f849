//! The one path from a decoded picture and its description to a picture that can be tiled.

use std::{fmt, io};

use super::colour::Recolour;
use super::description::{ColourTags, Description, Shape};
use super::fisheye;
use super::geometry::{Geometry, deinterlace};
use super::optics::Optics;
use super::warp::Warp;
use crate::{Error, Picture, Size};

/// What has been done about pictures that look like dual fisheye. That is a guess, so people are told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fisheye {
    /// They are stitched, since the lenses' field of view has been given.
    Stitched,
    /// They are shown as they came.
    Unstitched,
}

impl fmt::Display for Fisheye {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Stitched => {
                "the picture looks like dual fisheye, so --fisheye-fov has it stitched"
            }
            Self::Unstitched => {
                "the picture looks like dual fisheye, and is shown unstitched: set the camera to \
                 stitched, equirectangular output, or have it stitched here with --fisheye-fov"
            }
        })
    }
}

/// Converts the pictures of one stream. Its tables are made anew when the description changes.
#[derive(Default)]
pub struct Converter {
    pub optics: Optics,
    resembles_fisheye: bool,
    /// Whether the last picture has left just as it was coded.
    pub is_verbatim: bool,
    recolour: Option<(ColourTags, Recolour)>,
    geometry: Option<(Shape, Geometry)>,
    stitch: Option<(Size, Warp)>,
    /// Kept between pictures, as fresh memory of this size is slow to touch.
    samples: Vec<u8>,
    scratch: Option<Picture>,
}

impl Converter {
    pub fn new(optics: Optics) -> Self {
        Self { optics, ..Self::default() }
    }

    /// What has been done about the last picture, if it was taken for dual fisheye.
    pub fn fisheye(&self) -> Option<Fisheye> {
        let action = self.optics.fisheye_fov_deg.map_or(Fisheye::Unstitched, |_| Fisheye::Stitched);
        self.resembles_fisheye.then_some(action)
    }

    /// Whether the last picture had to be recoloured or reprojected, pixel by pixel.
    pub fn is_converting(&self) -> bool {
        self.recolour.as_ref().is_some_and(|(_, it)| !it.is_bt709())
            || matches!(self.geometry, Some((_, Geometry::Warp(_))))
            || self.fisheye() == Some(Fisheye::Stitched)
    }

    /// Has `read` give the `len` bytes of a picture, and converts it, into `spare` if that fits.
    pub fn convert(
        &mut self,
        said: &Description,
        len: usize,
        read: impl FnOnce(&mut [u8]) -> io::Result<()>,
        mut spare: Option<Picture>,
    ) -> Result<Picture, Error> {
        let optics = self.optics;
        let geometry = cached(&mut self.geometry, &said.shape, |it| Geometry::new(it, optics))?;
        let recolour = cached(&mut self.recolour, &said.colours, Recolour::new)?;
        let mut blank = |size: Size| {
            let fits = |picture: &mut Picture| picture.size() == size;
            let used = spare.take_if(fits).or_else(|| self.scratch.take_if(fits));
            used.unwrap_or_else(|| Picture::new(size))
        };

        let size = said.shape.size;
        let mut picture = blank(size);
        let bytes_a_sample = [1, 2].into_iter().find(|it| it * picture.bytes().len() == len);
        match bytes_a_sample {
            None => return Err(Error::Ffmpeg("a picture has the wrong size".into())),
            Some(1) if recolour.is_bt709() => read(picture.bytes_mut())?,
            Some(_) => {
                self.samples.resize(len, 0);
                read(&mut self.samples)?;
                recolour.apply(&self.samples, &mut picture);
            }
        }
        if let Some(first_field) = said.first_field {
            deinterlace(&mut picture, first_field);
        }

        // What a stream says of its projection is never overruled by what it shows.
        let is_unstated = said.shape.sphere.is_none() && matches!(geometry, Geometry::Keep);
        self.resembles_fisheye =
            is_unstated && fisheye::resembles(&picture).unwrap_or(self.resembles_fisheye);
        self.is_verbatim = matches!(geometry, Geometry::Keep)
            && !self.resembles_fisheye
            && bytes_a_sample == Some(1)
            && recolour.is_bt709()
            && said.first_field.is_none()
            && !(said.is_full_range || said.is_turned || said.has_orientation);
        let mut warped = |warp: &Warp| {
            let mut sphere = blank(warp.size());
            warp.apply(&picture, &mut sphere);
            sphere
        };
        let sphere = match (geometry, optics.fisheye_fov_deg.filter(|_| self.resembles_fisheye)) {
            (Geometry::Keep, None) => return Ok(picture),
            (Geometry::Keep, Some(fov_deg)) => {
                warped(cached(&mut self.stitch, &size, |&it| Ok(fisheye::stitch(it, fov_deg)))?)
            }
            (Geometry::Warp(warp), _) => warped(warp),
            (&Geometry::Crop(eye @ [left, top, right, bottom]), _) => {
                let mut sphere = blank(size.cell(eye).1);
                sphere.cut_from(&picture, [left, top], [right, bottom]);
                sphere
            }
        };
        self.scratch = Some(picture);
        Ok(sphere)
    }
}

/// What `make` gives for `key`, which is kept in `slot` until the key changes.
fn cached<'a, K: Clone + PartialEq, V>(
    slot: &'a mut Option<(K, V)>,
    key: &K,
    make: impl FnOnce(&K) -> Result<V, Error>,
) -> Result<&'a V, Error> {
    let entry = match slot.take().filter(|(old, _)| old == key) {
        Some(entry) => entry,
        None => (key.clone(), make(key)?),
    };
    Ok(&slot.insert(entry).1)
}
