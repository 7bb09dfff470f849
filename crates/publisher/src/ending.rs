//! What a publisher can leave undone.

use std::path::PathBuf;

use panorelay_client::camera::Unsaved;
use panorelay_proto::recording::StreamId;

use crate::spool::Spool;

/// The recording of the newest take's stream has been deleted, so nothing more of that stream can be saved.
///
/// Whoever keeps the stream's log erases it. What the camera sends from then on is a new stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the recording has been deleted")]
pub struct StreamDeleted {
    /// The stream.
    pub stream: StreamId,
}

/// A publisher has ended without having saved every frame. The worst of these is reported.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfinished {
    /// Frames were given up, and have been named.
    #[error("{0} frames were not saved")]
    Lost(usize),
    /// Pictures have arrived that are in no frame, and wait nowhere.
    #[error("{0} pictures could not be decoded, and are not recorded")]
    Unrecorded(u64),
    /// Frames wait in the spool, for the call's next publisher.
    #[error("{frames} frames are not saved yet, and wait in the spool {}", folder.display())]
    Spooled {
        /// How many.
        frames: usize,
        /// The spool.
        folder: PathBuf,
    },
    /// Frames wait in these folders of the spool, which are meant for another cluster or cannot be read.
    #[error("frames that are not saved yet were left alone in {}", listed(.0))]
    LeftAlone(Vec<PathBuf>),
    /// Two relays hold every frame, but the catalog or a second zone was out of reach.
    #[error(
        "{0} frames are on two relays' disks, but the catalog has yet to confirm them: it or a second zone is out of reach"
    )]
    Unconfirmed(usize),
}

impl Unfinished {
    /// Whether all that is unsaved is safe, and only waits for the cluster.
    pub fn is_kept(&self) -> bool {
        matches!(self, Self::Spooled { .. } | Self::Unconfirmed(_))
    }

    /// All that is undone, the worst first.
    pub(crate) fn all(lost: usize, unsaved: Unsaved, spool: Option<&Spool>) -> Vec<Self> {
        let spooled = |spool: &Spool| Self::Spooled {
            frames: unsaved.spooled,
            folder: spool.folder().into(),
        };
        let undone = [
            (lost > 0).then_some(Self::Lost(lost)),
            spool.filter(|_| unsaved.spooled > 0).map(spooled),
            (unsaved.unconfirmed > 0).then_some(Self::Unconfirmed(unsaved.unconfirmed)),
        ];
        undone.into_iter().flatten().collect()
    }
}

fn listed(folders: &[PathBuf]) -> String {
    Vec::from_iter(folders.iter().map(|it| it.display().to_string())).join(", ")
}

/// Whether an outcome says that pictures or frames are lost.
pub fn is_lossy<T>(outcome: &anyhow::Result<T>) -> bool {
    let unfinished = outcome.as_ref().err().and_then(anyhow::Error::downcast_ref);
    matches!(unfinished, Some(Unfinished::Lost(_) | Unfinished::Unrecorded(_)))
}

/// The outcome of publishing and then ending, with neither error hiding the other.
pub fn combine(published: anyhow::Result<()>, ended: anyhow::Result<()>) -> anyhow::Result<()> {
    match if is_lossy(&published) { (ended, published) } else { (published, ended) } {
        // The exit status says what has become of the frames.
        (Err(first), Err(second)) if second.is::<Unfinished>() => {
            Err(second.context(format!("{first:#}")))
        }
        (Err(first), Err(second)) => anyhow::bail!("{first:#}; {second:#}"),
        (published, ended) => published.and(ended),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_that_wait_do_not_hide_a_loss() {
        let (lost, waiting) = (Unfinished::Unrecorded(3), Unfinished::Unconfirmed(1));
        assert!(is_lossy(&combine(Err(lost.into()), Err(waiting.into()))));
    }

    #[test]
    fn a_failed_input_does_not_hide_that_frames_wait() {
        let waiting = || Unfinished::Spooled { frames: 2, folder: "spool".into() };
        let error = combine(Err(anyhow::anyhow!("no input")), Err(waiting().into())).unwrap_err();
        assert_eq!(error.downcast_ref(), Some(&waiting()));
        assert!(format!("{error:#}").starts_with("no input: 2 frames"));
    }
}
