//! What can go wrong between a picture and its units.

/// Each is one line that tells the user what to do about it.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// ffmpeg is not on the path.
    #[error("ffmpeg is needed for this, and was not found: install it (`apt-get install ffmpeg`)")]
    NoFfmpeg,
    /// The input names a file that is not there.
    #[error("there is no file or device called {0}")]
    NoSuchFile(String),
    /// ffmpeg could not get pictures from the input.
    #[error("cannot use the input: {0}")]
    Unreadable(String),
    /// The input is not a whole sphere.
    #[error(
        "the input is {0}, but a 360-degree picture is twice as wide as it is high: \
         set the camera to stitched, equirectangular output. If this is a whole sphere, set the \
         call's projection, or --input-projection, to equirectangular"
    )]
    NotEquirectangular(crate::Size),
    /// The input gave no picture for too long.
    #[error("the input has given no picture for {} s: giving up", .0.as_secs())]
    Stalled(std::time::Duration),
    /// The input ends too soon, at this place.
    #[error("the input breaks off {0}: all before that is published, but look for a whole copy")]
    BreaksOff(String),
    /// ffmpeg failed part way.
    #[error("ffmpeg failed: {0}")]
    Ffmpeg(String),
    /// A take of the synthetic source cannot be exported.
    #[error("the recording is of the synthetic source, which has no pictures")]
    NoPictures,
    /// A recording has no whole frame.
    #[error("the recording has no saved frames")]
    NothingSaved,
    /// An export was to begin after the end of its recording, which lasts so many seconds.
    #[error("the recording lasts only {0:.1} s")]
    AfterEnd(f64),
    /// A file or a pipe failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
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
