//! Joins a viewer's WebSocket to one with its relay, for a reverse proxy that must add no queue of its own.

use std::io::{self, Write};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::either::Either;

use super::listener::Stream;
use crate::clock;
use crate::transport::Tunnels;
use crate::websocket::Congestion;

/// A full frame with its header. Each goes in a record of its own, as from a relay.
const RECORD_BYTES: usize = Tunnels::FRAME_BYTES + 4;
const RECORDS_AT_ONCE: usize = 24;
/// A relay has given a viewer up by then.
const WRITE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);

/// Copies both ways until either side ends. The viewer's bytes begin with some that are `unread`.
pub async fn splice(
    (mut viewer, unread): (Stream, &[u8]),
    mut relay: impl AsyncRead + AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut congestion = Congestion::new(clock::now(), tcp(&viewer));
    let (mut reports, mut media) = ([0; RECORD_BYTES], vec![0; RECORDS_AT_ONCE * RECORD_BYTES]);
    relay.write_all(unread).await?;
    loop {
        let len = tokio::select! {
            read = viewer.read(&mut reports) => {
                let len = read?;
                congestion.review(clock::now(), tcp(&viewer));
                relay.write_all(&reports[..len]).await.map(|()| len)?
            }
            read = relay.read(&mut media) => {
                let len = read?;
                congestion.on_written(len);
                tokio::time::timeout(WRITE_TIMEOUT, send(&mut viewer, &media[..len])).await??;
                len
            }
        };
        if len == 0 {
            return Ok(());
        }
    }
}

async fn send(viewer: &mut Stream, media: &[u8]) -> io::Result<()> {
    match viewer {
        Either::Left(plain) => plain.write_all(media).await,
        Either::Right(secure) => {
            let tls = secure.get_mut().1;
            media.chunks(RECORD_BYTES).try_for_each(|record| tls.writer().write_all(record))?;
            secure.flush().await
        }
    }
}

fn tcp(stream: &Stream) -> &TcpStream {
    match stream {
        Either::Left(plain) => plain.get_ref(),
        Either::Right(secure) => secure.get_ref().0.get_ref(),
    }
}
