//! What can go wrong between a picture and its units.

/// Each is one line that tells the user what to do about it.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The size and the grid give tiles that H.264 cannot carry.
    #[error("tiles would be {0} pixels, which is too {1}: change the grid or the width")]
    TileSize(crate::Size, &'static str),
    /// A codec refused a picture or a unit.
    #[error("the codec failed: {0}")]
    Codec(String),
}

impl From<openh264::Error> for Error {
    fn from(error: openh264::Error) -> Self {
        Self::Codec(error.to_string())
    }
}
