//! RTMP and RTMPS: a task for each connection, around a [`Session`]. A client that speaks HTTP instead is left to WHIP.

mod session;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use panorelay_node::http::{Permit, Room};
use panorelay_node::socket::proxy_header;
use panorelay_node::tls::Identity;
use socket2::SockRef;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;

pub use self::session::{Event, Session};
use crate::connection::Writer;
use crate::pool::route;
use crate::registry::{Protocol, Registry};
use crate::whip;

/// How long a client may take over TLS, over showing its stream key, or over reading an answer.
const TIMEOUT: Duration = Duration::from_secs(10);
/// The pause after running out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// More than the system buffers for a socket.
const MAX_BUFFERED_BYTES: usize = 16 << 20;
/// How long what a socket has buffered is waited for, when its camera is cut off.
const LAST_READ: Duration = Duration::from_millis(20);
/// How long a camera is given to read why it is cut off, and to hang up.
const LINGER: Duration = Duration::from_secs(2);

/// Unlike the relays, it allows TLS 1.2, which is the newest that many cameras have.
pub(crate) fn tls_acceptor(identity: Identity) -> TlsAcceptor {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the provider has the default versions")
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(identity));
    TlsAcceptor::from(Arc::new(config))
}

pub(crate) async fn listen(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    registry: Arc<Registry>,
    whip: Router,
    room: Room,
) {
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let Some(permit) = room.enter(peer.ip()) else { continue };
        let client = Client { registry: registry.clone(), whip: whip.clone(), peer, permit };
        let tls = tls.clone();
        tokio::spawn(async move {
            if let Err(error) = client.serve(stream, tls).await {
                tracing::debug!(%peer, %error, "RTMP connection failed");
            }
        });
    }
}

struct Client {
    registry: Arc<Registry>,
    /// What a client that speaks HTTP is served.
    whip: Router,
    peer: SocketAddr,
    /// Its share of the limit on unauthenticated connections.
    permit: Permit,
}

impl Client {
    async fn serve(self, stream: TcpStream, tls: Option<TlsAcceptor>) -> io::Result<()> {
        stream.set_nodelay(true)?;
        timeout(TIMEOUT, proxy_header::first_byte(&stream, "RTMP")).await??;
        let dialled = stream.local_addr()?.ip();
        match tls {
            Some(tls) => {
                let stream = timeout(TIMEOUT, tls.accept(stream)).await??;
                self.sort(stream, |it| it.get_ref().get_ref().0, Protocol::Rtmps, dialled).await
            }
            None => self.sort(stream, |it| it.get_ref(), Protocol::Rtmp, dialled).await,
        }
    }

    /// RTMP begins with its version, which is no printable character (RTMP 5.2.2), and HTTP with a capital.
    async fn sort<S: AsyncRead + AsyncWrite + Unpin>(
        self,
        stream: S,
        socket: fn(&BufReader<S>) -> &TcpStream,
        protocol: Protocol,
        dialled: IpAddr,
    ) -> io::Result<()> {
        let mut stream = BufReader::with_capacity(1, stream);
        match timeout(TIMEOUT, stream.fill_buf()).await?? {
            [b'A'..=b'Z'] => {
                timeout(TIMEOUT, whip::serve(self.whip, stream, self.peer, dialled)).await?
            }
            _ => self.receive(stream, socket, protocol).await,
        }
    }

    async fn receive<S: AsyncRead + AsyncWrite + Unpin>(
        self,
        stream: S,
        socket: fn(&S) -> &TcpStream,
        protocol: Protocol,
    ) -> io::Result<()> {
        let mut wire = Wire { stream, session: Session::default(), buffer: vec![0; 64 << 10] };
        let Event::Publish(key) = timeout(TIMEOUT, wire.next()).await?? else { return Ok(()) };
        self.registry.await_key(&key).await;
        let writer = match route::admit(&self.registry, &key, protocol, self.peer) {
            Ok(writer) => writer,
            Err(refusal) => return wire.refuse(&refusal.to_string()).await,
        };
        drop(self.permit);
        writer.write(wire.session.accept()).await;
        let reason = loop {
            tokio::select! {
                biased;
                reason = writer.closed() => break reason,
                event = wire.next() => match event {
                    Ok(Event::Flv(tag)) => writer.write(tag).await,
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        let why = format!("the camera's RTMP cannot be read: {error}");
                        if let Ok(admission) = self.registry.check_key(&key) {
                            self.registry.give_up(&admission.key.call, &writer.closer, "stream", &why);
                        }
                        drop(writer);
                        return wire.refuse(&why).await;
                    }
                    Err(error) => {
                        if let Ok(admission) = self.registry.check_key(&key) {
                            self.registry.note_broken_off(&admission.key.call, &writer.closer);
                        }
                        return Err(error);
                    }
                    Ok(Event::Publish(_) | Event::End) => {
                        drop(writer);
                        // GStreamer takes it for an error if the server hangs up first.
                        return timeout(LINGER, wire.await_hang_up()).await?;
                    }
                },
            }
        };
        // The camera will not send again what the socket has taken in, nor what it sends until it knows.
        if writer.is_drained() {
            let _ = timeout(LINGER, wire.dismiss(&reason)).await;
            if !wire.pass_on(&writer, LINGER).await {
                // From now on the system refuses what comes, so the rest has an end.
                let _ = SockRef::from(socket(&wire.stream)).shutdown(Shutdown::Both);
                if !wire.pass_on(&writer, TIMEOUT).await {
                    self.registry.note_unread(self.peer);
                }
            }
            return Ok(());
        }
        wire.pass_on(&writer, LAST_READ).await;
        drop(writer);
        wire.refuse(&reason).await
    }
}

/// A session on its socket.
struct Wire<S> {
    stream: S,
    session: Session,
    buffer: Vec<u8>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Wire<S> {
    /// Fails if the connection ends before the client has said that it has finished.
    async fn next(&mut self) -> io::Result<Event> {
        loop {
            if let Some(event) = self
                .session
                .poll()
                .map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))?
            {
                return Ok(event);
            }
            if self.flush().await.is_err() {
                // What a camera sent before it hung up can still be read.
                self.session.output().clear();
            }
            match self.stream.read(&mut self.buffer).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                len => self.session.receive(&self.buffer[..len]),
            }
        }
    }

    async fn flush(&mut self) -> io::Result<()> {
        self.stream.write_all_buf(self.session.output()).await?;
        self.stream.flush().await
    }

    /// Passes on what comes within `time`, or more than a socket buffers. Returns whether that was all.
    async fn pass_on(&mut self, writer: &Writer, time: Duration) -> bool {
        let (deadline, mut bytes) = (Instant::now() + time, 0);
        while bytes < MAX_BUFFERED_BYTES
            && let Ok(event) = timeout_at(deadline, unconstrained(self.next())).await
        {
            let Ok(Event::Flv(tag)) = event else { return true };
            bytes += tag.len();
            writer.write(tag).await;
        }
        false
    }

    /// Says why the camera may not go on, which is the last that it is sent.
    async fn dismiss(&mut self, reason: &str) -> io::Result<()> {
        self.session.refuse(reason);
        self.flush().await?;
        self.stream.shutdown().await
    }

    async fn await_hang_up(&mut self) -> io::Result<()> {
        while self.stream.read(&mut self.buffer).await? > 0 {}
        Ok(())
    }

    async fn refuse(mut self, reason: &str) -> io::Result<()> {
        let say = async {
            self.dismiss(reason).await?;
            // Closing with unread bytes would reset the connection before the reason is read.
            self.await_hang_up().await
        };
        timeout(LINGER, say).await?
    }
}
