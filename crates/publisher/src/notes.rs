//! Leaves one version of a [note](panorelay_proto::note) in the spool of a notebook, be it new or from a file.

use panorelay_node::keys::Keys;
use panorelay_proto::note::NoteId;
use panorelay_proto::recording::{CameraId, Manifest, RecordedFrame, TakeSecret};

use crate::config::Config;
use crate::import::{new_state, spool};

/// Puts a new version into the spool.
pub fn spool_note(
    config: &Config,
    manifest: Manifest,
    frames: Vec<RecordedFrame>,
) -> anyhow::Result<()> {
    spool_under(config, manifest, TakeSecret::new(Keys::generate().as_bytes()), frames)
}

fn spool_under(
    config: &Config,
    manifest: Manifest,
    secret: TakeSecret,
    frames: Vec<RecordedFrame>,
) -> anyhow::Result<()> {
    let begin = |_: &RecordedFrame| new_state(manifest.clone(), secret);
    spool(config, &manifest, (begin, || None), frames.into_iter().map(|it| Ok((it, true))))
        .map(drop)
}

/// One version as a fetched file has it.
///
/// Its new names follow from what it holds, so that a second import finishes the first and adds nothing.
pub struct FetchedNote {
    /// Its manifest in the cluster that it is from.
    pub source: Manifest,
    /// Its frames.
    pub frames: Vec<RecordedFrame>,
    /// The camera of the take that it is to be pinned to, if that has replaced a deleted one. Its names then follow
    /// from that too, since the earlier ones were deleted with the earlier take.
    pub replacement: Option<CameraId>,
}

impl FetchedNote {
    /// The id that its note gets.
    pub fn id(&self) -> NoteId {
        let Manifest { stream, .. } = self.source;
        let stream = stream.map_or_else(|| self.source.key().to_string(), |it| it.to_string());
        NoteId::new(format!("import of {stream}{}", self.suffix()).as_bytes())
    }

    /// The camera as which it is saved.
    pub fn camera(&self) -> CameraId {
        CameraId::of(Some(self.secret()), "")
    }

    /// Puts it into the spool, as the version of this number.
    pub fn spool(self, config: &Config, number: u64) -> anyhow::Result<()> {
        let manifest = Manifest {
            stream: Some(self.id()),
            stream_ms: Some(number),
            span_ms: Some(self.source.length_ms()),
            ..Manifest::new(config.call.clone(), self.source.take.clone())
        };
        spool_under(config, manifest, self.secret(), self.frames)
    }

    fn secret(&self) -> TakeSecret {
        let Self { source, frames, .. } = self;
        let digest: String = frames.iter().take(1).map(|it| format!("{:?}", it.digest())).collect();
        // The notes of one take all have its number, and may begin with the same frame.
        let camera = source.camera.map(|it| it.to_string()).unwrap_or_default();
        let name = format!("{} {} {digest}{camera}{}", source.key(), source.saved, self.suffix());
        TakeSecret::new(name.as_bytes())
    }

    fn suffix(&self) -> String {
        self.replacement.map(|camera| format!(" on {camera}")).unwrap_or_default()
    }
}
