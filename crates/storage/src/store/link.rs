//! The Unix socket between the embedded store and its relays. Each transaction is one frame, and
//! the answers come in the same order.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use futures_util::{SinkExt, StreamExt};
use panorelay_store::Applied;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use panorelay_membership::etcd::MAX_ANSWER_BYTES;

/// The most transactions that wait at either end of one connection.
pub(super) const MAX_WAITING: usize = 1024;

/// The socket's name changes with the form of the frames. An earlier release's server then has no client, and ends.
const SOCKET: &str = "socket-2";
/// That of the releases up to 0.5.
pub(super) const FORMER_SOCKET: &str = "socket";

/// What a transaction did, or why that is not known.
pub(super) type Answer = Result<Applied, String>;

/// The catalog's folder, which is private to its user.
pub(super) struct Folder {
    pub path: PathBuf,
    handle: File,
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        Ok(Self { path: path.into(), handle: File::open(path)? })
    }

    /// The folder that has this path now, which is another if a backup has been put in its place.
    pub fn reopen(&self) -> io::Result<Self> {
        Ok(Self { path: self.path.clone(), handle: File::open(&self.path)? })
    }

    /// A socket's path may have only 107 bytes. Linux has a short name for any open folder.
    pub fn socket(&self) -> PathBuf {
        match cfg!(target_os = "linux") {
            true => format!("/proc/self/fd/{}/{SOCKET}", self.handle.as_raw_fd()).into(),
            false => self.path.join(SOCKET),
        }
    }

    /// Makes the names of its files survive a loss of power.
    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }
}

pub(super) struct Reader(FramedRead<OwnedReadHalf, LengthDelimitedCodec>);
pub(super) struct Writer(FramedWrite<OwnedWriteHalf, LengthDelimitedCodec>);

pub(super) fn split(stream: UnixStream) -> (Reader, Writer) {
    let (read, write) = stream.into_split();
    let mut codec = LengthDelimitedCodec::builder();
    codec.max_frame_length(MAX_ANSWER_BYTES);
    (Reader(codec.new_read(read)), Writer(codec.new_write(write)))
}

impl Reader {
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let frame = self.0.next().await.ok_or(io::ErrorKind::ConnectionReset)??;
        postcard::from_bytes(&frame).map_err(io::Error::other)
    }
}

impl Writer {
    pub async fn send(&mut self, message: impl Serialize) -> io::Result<()> {
        let frame = postcard::to_vec(&message).map_err(io::Error::other)?;
        self.0.send(bytes::Bytes::from(frame)).await
    }
}
