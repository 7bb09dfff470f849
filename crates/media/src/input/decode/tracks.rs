//! Chooses among an input's tracks, by what ffmpeg logs of them.

use std::sync::{Mutex, MutexGuard};

/// What goes before the container's name.
const CONTAINER: &str = "Input #0, ";

/// What is decoded of an input. Each track is counted among those of its kind.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Choice {
    pub pictures: usize,
    pub sound: usize,
    /// None unless that sound is ambisonic.
    pub ambisonic_order: Option<usize>,
}

/// The line of the container and of each track, and whether the list has ended.
#[derive(Default)]
pub struct Tracks(Mutex<(Vec<String>, bool)>);

impl Tracks {
    /// Takes the next line of the log.
    pub fn read(&self, line: &str) {
        let (lines, has_ended) = &mut *self.lock();
        *has_ended |= line.contains("Stream mapping:");
        if !*has_ended && (line.contains(" Stream #") || line.contains(CONTAINER)) {
            lines.push(line.into());
        }
    }

    /// For each kind, the first track that is marked as a default, or else the first.
    pub fn defaults(&self) -> Choice {
        let default =
            |kind| self.of_kind(kind).iter().position(|it| it.contains("(default)")).unwrap_or(0);
        Choice {
            pictures: default(": Video: "),
            sound: default(": Audio: "),
            ambisonic_order: None,
        }
    }

    /// Whether ffmpeg's first name for the container is one of these.
    pub fn is_container_among(&self, names: &[&str]) -> bool {
        names.iter().any(|name| !self.of_kind(&format!("{CONTAINER}{name},")).is_empty())
    }

    /// What is said of a track of pictures.
    pub fn picture_line(&self, nth: usize) -> Option<String> {
        self.of_kind(": Video: ").into_iter().nth(nth)
    }

    /// What is said of a track of sound.
    pub fn sound_line(&self, nth: usize) -> Option<String> {
        self.of_kind(": Audio: ").into_iter().nth(nth)
    }

    fn of_kind(&self, kind: &str) -> Vec<String> {
        self.lock().0.iter().filter(|line| line.contains(kind)).cloned().collect()
    }

    fn lock(&self) -> MutexGuard<'_, (Vec<String>, bool)> {
        self.0.lock().expect("nothing panics with it")
    }
}
