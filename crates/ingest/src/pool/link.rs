//! Carries a camera's stream from the ingest that has its connection to the one that tiles it.
//!
//! It is an HTTPS request that is upgraded. The stream's bytes then go one way, and lines of JSON the other.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Path, Query, Request, State};
use axum::http::StatusCode;
use blake3::Hash;
use bytes::BytesMut;
use hyper_util::rt::TokioIo;
use panorelay_media::Provenance;
use panorelay_node::clock;
use panorelay_node::http::{Client, bearer};
use panorelay_node::keys::Keys;
use panorelay_node::tls::Trust;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::time::{sleep, timeout};

use crate::connection::{self, Closer, DRAINING, Fit, Offer, REPLACED, Reader, Writer};
use crate::peers::Peer;
use crate::registry::{Protocol, Registry};

/// Where a tiler takes streams.
pub const PATH: &str = "/streams/{key}/{protocol}/{fit}/{moved_ms}/{seed}/{first_key_s}";
/// Where a draining tiler is asked to stay, while a stream that it has let go looks for another.
pub const HOLD_PATH: &str = "/holds/{call}";
/// The longest that it stays for one.
const MAX_HOLD: Duration = Duration::from_secs(30);
/// For how many timeouts a front may hold a moving stream back, while it awaits what belongs before a cut.
const CUT_TIMEOUTS: u32 = 10;
/// Why a link closes if its tiler does not say.
pub const LOST: &str = "the ingest that tiled the stream has stopped answering";
/// A tiler is given up after this long without a word. It sends so many in that time.
const TIMEOUT: Duration = crate::closer::WORD_TIMEOUT;
const WORDS: u32 = 5;

/// How a stream stands at its tiler.
#[derive(Serialize, Deserialize)]
struct Word {
    taken_bytes: Option<u64>,
    closed: Option<String>,
    /// When it was last seen to be open, or to bring anything if it has been replaced, in milliseconds since 1970.
    open_ms: u64,
    /// The take that it goes into, if that is numbered later than the present.
    misdated_take: Option<TakeId>,
    /// From when until when a deletion covers it.
    deleted_s: Option<(f64, f64)>,
}

/// The query of an offer: what earlier tilers have said of the stream.
#[derive(Deserialize)]
pub struct History {
    misdated_take: Option<u64>,
    deleted_from_s: Option<f64>,
    deleted_until_s: Option<f64>,
}

/// Offers a stream to a peer. It fails if that refuses at once, or does not answer.
pub async fn open(
    peer: &Peer,
    keys: &Keys,
    stream_key: &str,
    protocol: Protocol,
    Offer { fit, moved_ms, misdated_take, provenance }: Offer,
) -> io::Result<Writer> {
    let client = client_of(peer, keys);
    let Provenance { seed, first_key_s, deleted_s } =
        provenance.ok_or(io::ErrorKind::InvalidInput)?;
    let (moved_ms, seed, key_s) =
        (moved_ms.unwrap_or(0), Hash::from(seed), first_key_s.unwrap_or(0.0));
    let path = format!("/streams/{stream_key}/{protocol:?}/{fit:?}/{moved_ms}/{seed}/{key_s}");
    let mut query = Vec::from_iter(misdated_take.map(|it| format!("misdated_take={}", it.0)));
    query.extend(
        deleted_s.map(|it| format!("deleted_from_s={:e}&deleted_until_s={:e}", it.0, it.1)),
    );
    let path = format!("{path}?{}", query.join("&"));
    let (words, stream) = tokio::io::split(client.upgrade(peer.address, &path).await?);
    let (writer, mut reader) = connection::pipe();
    let closer = writer.closer.clone();
    tokio::spawn(async move {
        let send = async {
            // If this fails, so does the reading.
            send_stream(&mut reader, stream).await.ok();
            std::future::pending().await
        };
        tokio::select! {
            () = send => {}
            _ = read_words(words, &closer) => closer.close(LOST),
        }
    });
    Ok(writer)
}

fn client_of(peer: &Peer, keys: &Keys) -> Client {
    let trust = Trust::loopback();
    trust.pin(peer.pin.parse());
    Client::of_node(keys, Right::Publish, trust, TIMEOUT)
}

/// Keeps a draining tiler ready to take a call back, until it is dropped.
pub type Hold = Box<dyn Send + Sync>;

/// Asks a peer for that. None if it does not answer.
pub async fn hold(peer: &Peer, keys: &Keys, call: &CallName) -> Option<Hold> {
    let connection = client_of(peer, keys).upgrade(peer.address, &format!("/holds/{call}")).await;
    Some(Box::new(parking_lot::Mutex::new(connection.ok()?)))
}

/// Grants a [`Hold`].
pub async fn accept_hold(
    State(registry): State<Arc<Registry>>,
    Path(call): Path<CallName>,
    request: Request,
) -> (StatusCode, String) {
    if let Err(why) = registry.config.keys.verify(bearer(request.headers()), None, Right::Publish) {
        return (StatusCode::UNAUTHORIZED, why);
    }
    let held = registry.hold(call);
    tokio::spawn(timeout(MAX_HOLD, async move {
        let _held = held;
        TokioIo::new(hyper::upgrade::on(request).await.ok()?).read_u8().await.ok()
    }));
    (StatusCode::SWITCHING_PROTOCOLS, String::new())
}

/// When the stream of a link that has closed lost its tiler, in milliseconds since 1970. That is after its last
/// take there began, and before any newer connection's.
pub fn lost_ms(link: &Closer) -> u64 {
    let (now_ms, word_ms) = (clock::calendar_ms(), (TIMEOUT / WORDS).as_millis() as u64);
    match (link.open_ms(), link.reason().as_deref()) {
        (Some(open_ms), Some(REPLACED)) => open_ms,
        (Some(open_ms), Some(LOST)) => open_ms.max(now_ms.min(open_ms + word_ms)),
        // The clock that has numbered that take may be ahead of this one.
        (open_ms, _) => now_ms.max(open_ms.or(link.sent_until_ms()).unwrap_or(0)),
    }
}

async fn send_stream(reader: &mut Reader, mut stream: impl AsyncWrite + Unpin) -> io::Result<()> {
    while let Some(bytes) = reader.next().await {
        stream.write_all(&bytes).await?;
        stream.flush().await?;
    }
    stream.shutdown().await
}

async fn read_words(words: impl AsyncRead + Unpin, closer: &Closer) -> io::Result<()> {
    let (mut lines, mut missed) = (BufReader::new(words).lines(), 0);
    // Silence is counted word by word, so that a pause of this process is not taken for the tiler's.
    while missed < WORDS {
        let Ok(line) = timeout(TIMEOUT / WORDS, lines.next_line()).await else {
            missed += 1;
            continue;
        };
        let Some(line) = line? else { break };
        missed = 0;
        let Word { taken_bytes, closed, open_ms, misdated_take, deleted_s } =
            serde_json::from_str(&line)?;
        closer.note_deleted(deleted_s);
        closer.note_misdated_take(misdated_take);
        closer.set_peers_word(taken_bytes, open_ms);
        closed.inspect(|reason| closer.close(reason));
    }
    Ok(())
}

/// Takes a stream that a peer offers.
pub async fn accept(
    State(registry): State<Arc<Registry>>,
    Extension(peer): Extension<SocketAddr>,
    Path((key, protocol, fit, moved_ms, seed, key_s)): Path<(
        String,
        Protocol,
        Fit,
        u64,
        String,
        f64,
    )>,
    Query(history): Query<History>,
    request: Request,
) -> (StatusCode, String) {
    if let Err(why) = registry.config.keys.verify(bearer(request.headers()), None, Right::Publish) {
        return (StatusCode::UNAUTHORIZED, why);
    }
    let Ok(seed) = Hash::from_hex(seed).map(Into::into) else {
        return (StatusCode::BAD_REQUEST, "the seed is not 64 hexadecimal digits".into());
    };
    let deleted_s = history.deleted_from_s.zip(history.deleted_until_s);
    let provenance =
        Some(Provenance { seed, first_key_s: (key_s > 0.0).then_some(key_s), deleted_s });
    registry.await_key(&key).await;
    let misdated_take = history.misdated_take.map(TakeId);
    let offer =
        Offer { fit, moved_ms: (moved_ms > 0).then_some(moved_ms), misdated_take, provenance };
    let mut open_ms = clock::calendar_ms();
    let writer = match registry.admit(&key, protocol, peer, offer) {
        Ok(writer) => writer,
        Err(refusal) => return (StatusCode::SERVICE_UNAVAILABLE, refusal.to_string()),
    };
    writer.closer.allow_moving();
    writer.closer.note_word();
    let call = registry.check_key(&key).map(|it| it.key.call);
    let (own, name) = (registry.clone(), call.clone().ok());
    let take = move || own.take_of(name.as_ref()?);
    let has_next = move || call.as_ref().is_ok_and(|call| registry.has_connection(call));
    let serve = async move {
        let upgraded = hyper::upgrade::on(request).await.map_err(io::Error::other)?;
        let ((stream, mut words), closer) =
            (tokio::io::split(TokioIo::new(upgraded)), writer.closer.clone());
        let mut fed = (None, open_ms);
        let mut receiving = tokio::spawn(receive_stream(stream, writer, has_next));
        loop {
            let (now_ms, is_whole, closed) = (
                clock::calendar_ms().max(closer.sent_until_ms().unwrap_or(0)),
                receiving.is_finished(),
                closer.reason(),
            );
            closer.note_word();
            let taken_bytes = closer.taken_bytes();
            if closed.is_none() {
                (open_ms, fed) =
                    (now_ms, if fed.0 == taken_bytes { fed } else { (taken_bytes, now_ms) });
            }
            let open_ms = if closed.as_deref() == Some(REPLACED) { fed.1 } else { open_ms };
            let is_own = closed.as_deref() != Some(REPLACED);
            let misdated_take = take().filter(|it| is_own && it.0 > now_ms);
            let deleted_s = closer.deleted_s();
            let word = Word { taken_bytes, closed, open_ms, misdated_take, deleted_s };
            words.write_all((serde_json::to_string(&word)? + "\n").as_bytes()).await?;
            words.flush().await?;
            if is_whole && word.closed.is_some() {
                return words.shutdown().await;
            }
            tokio::select! {
                () = sleep(TIMEOUT / WORDS) => {}
                _ = &mut receiving, if !is_whole => {}
                _ = closer.closed(), if word.closed.is_none() => {}
            }
        }
    };
    tokio::spawn(serve);
    (StatusCode::SWITCHING_PROTOCOLS, String::new())
}

async fn receive_stream(
    mut stream: impl AsyncRead + Unpin,
    writer: Writer,
    has_next: impl Fn() -> bool,
) -> io::Result<()> {
    let mut buffer = BytesMut::new();
    loop {
        if buffer.capacity() == 0 {
            buffer.reserve(u16::MAX.into());
        }
        // A peer that hangs would never end a closed stream, behind which the call's next one waits.
        let hung = async {
            let is_moving = writer.closed().await == DRAINING;
            for _ in 0..CUT_TIMEOUTS {
                sleep(TIMEOUT).await;
                if !is_moving || has_next() {
                    break;
                }
            }
        };
        let read = tokio::select! {
            biased;
            read = stream.read_buf(&mut buffer) => read,
            () = hung => Err(io::ErrorKind::TimedOut.into()),
        };
        if read.inspect_err(|_| writer.closer.abandon())? == 0 {
            return Ok(());
        }
        writer.write(buffer.split().freeze()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_moves_after_its_last_take_began_even_if_its_fronts_clock_is_slow() {
        let (link, tilers_ms) = (connection::pipe().0.closer, clock::calendar_ms() + 60_000);
        link.set_peers_word(Some(1), tilers_ms);
        link.close(DRAINING);
        assert_eq!(lost_ms(&link), tilers_ms);
    }

    #[tokio::test]
    async fn a_draining_tiler_waits_for_the_end_of_a_stream_that_its_front_holds_back() {
        let ((writer, _reader), (front, stream)) = (connection::pipe(), tokio::io::duplex(1));
        writer.closer.close(DRAINING);
        let end = async {
            sleep(2 * TIMEOUT).await;
            drop(front);
        };
        tokio::join!(receive_stream(stream, writer, || false), end).0.unwrap();
    }
}
