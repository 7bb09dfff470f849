//! An input that ffmpeg opens by its name.

use std::sync::Arc;
use std::time::Duration;

use super::super::pipe::Pipe;
use super::super::{Decoder, Process};
use crate::{Error, Optics};

/// An input, and how it is opened.
pub struct Named<'a> {
    pub name: &'a str,
    pub pipe: Option<Arc<Pipe>>,
    /// What ffmpeg is given before its name.
    pub options: &'a [String],
    pub timeout: Duration,
}

impl Named<'_> {
    /// Opens it, and waits for its first picture.
    pub fn decode(&self, optics: Optics) -> Result<(Process, Decoder), Error> {
        Decoder::open(self.name, self.pipe.clone(), self.options, optics, self.timeout)
    }
}
