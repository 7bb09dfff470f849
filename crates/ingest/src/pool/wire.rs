//! What a front and a tiler say on a link.
//!
//! A link is an HTTPS request that is upgraded. The front sends a line with its [`Request`], and the tiler one with
//! its answer. The share's records then go one way, and lines with a [`Word`] each the other. All lines are JSON.

use std::io;
use std::time::Duration;

use panorelay_media::{Receipt, Share};
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::connection::Offer;
use crate::registry::Protocol;

/// A tiler is given up after this long without a word. It sends so many in that time.
pub const TIMEOUT: Duration = crate::closer::WORD_TIMEOUT;
pub const WORDS: u32 = 5;
/// How often it sends one if its call has a standby, or it is one.
pub const BEAT: Duration = Duration::from_millis(25);
/// Far more than any line has.
const MAX_LINE_BYTES: u64 = 1 << 20;

/// What a front asks of a tiler.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub purpose: Purpose,
    pub share: Share,
}

/// What a share is lent for.
#[derive(Serialize, Deserialize)]
pub enum Purpose {
    Live(Live),
    /// To be decoded, until a promotion comes among its records. The note of that is a [`Live`].
    Standby {
        key: String,
    },
    /// Only to be recorded. Its camera was admitted, whatever has become of its key since.
    Backlog {
        call: CallName,
        /// Whether the tiler is to keep it even if it cannot record it. Otherwise its front tries again.
        is_last_try: bool,
    },
}

/// That a share is to be published, as the camera's with this stream key.
#[derive(Serialize, Deserialize)]
pub struct Live {
    pub key: String,
    pub protocol: Protocol,
    pub offer: Offer,
}

/// Whether the tiler takes the share, or why not.
pub type Answer = Result<(), String>;

/// How a share stands at its tiler.
#[derive(Serialize, Deserialize)]
pub struct Word {
    pub verdict: crate::closer::Verdict,
    pub closed: Option<String>,
    pub trouble: Option<crate::closer::Trouble>,
    /// When it was last seen to be open, in milliseconds since 1970.
    pub open_ms: u64,
    /// The take that it goes into, if that is numbered later than the present.
    pub misdated_take: Option<TakeId>,
    pub receipt: Receipt,
    /// Whether its call is to have a standby.
    pub wants_standby: bool,
    /// Whether it is a standby that has caught up with the camera.
    pub is_warm: bool,
    /// Whether no relay answers its call.
    pub is_cut_off: bool,
}

pub async fn write_line(
    link: &mut (impl AsyncWrite + Unpin),
    value: &impl Serialize,
) -> io::Result<()> {
    link.write_all((serde_json::to_string(value)? + "\n").as_bytes()).await?;
    link.flush().await
}

/// Reads the next line. If that is cancelled, `line` keeps what has come of it for the next call.
pub async fn read_line<T: DeserializeOwned>(
    link: &mut (impl AsyncBufRead + Unpin),
    line: &mut Vec<u8>,
) -> io::Result<T> {
    link.take(MAX_LINE_BYTES.saturating_sub(line.len() as u64)).read_until(b'\n', line).await?;
    Ok(serde_json::from_slice(&std::mem::take(line))?)
}
