//! A tiler's end of the link from a front.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{self, Path, State};
use axum::http::StatusCode;
use bytes::BytesMut;
use hyper_util::rt::TokioIo;
use panorelay_media::{LogSetup, LogWatch, Sequel, Share};
use panorelay_node::clock;
use panorelay_node::http::bearer;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::CLUSTER_VERSION;
use panorelay_publisher::{Spool, new_take_id};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::time::{sleep, timeout};

use super::standby::tiler::Standing;
use super::wire::{
    Answer, BEAT, Live, Purpose, Request, TIMEOUT, WORDS, Word, read_line, write_line,
};
use crate::closer::Trouble;
use crate::connection::{self, Connection, Content, DRAINING, Offer, REPLACED, Writer};
use crate::key::Admission;
use crate::params::params;
use crate::registry::{Protocol, Refusal, Registry};

/// Where a tiler takes streams.
pub const PATH: &str = "/streams/{version}";
/// Where a draining tiler is asked to stay, while a stream that it has let go looks for another.
pub const HOLD_PATH: &str = "/holds/{call}";
/// The longest that it stays for one.
const MAX_HOLD: Duration = Duration::from_secs(30);
/// For how many timeouts a stream that is being handed on may be silent before its share has ended.
const CUT_TIMEOUTS: u32 = 10;

/// Stays for a call that it has let go, until the request's connection is closed.
pub async fn accept_hold(
    State(registry): State<Arc<Registry>>,
    Path(call): Path<CallName>,
    request: extract::Request,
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

/// Takes a link from a front of this version of the protocol.
pub async fn accept(
    State(registry): State<Arc<Registry>>,
    Extension(front): Extension<SocketAddr>,
    Path(version): Path<u32>,
    request: extract::Request,
) -> (StatusCode, String) {
    if let Err(why) = registry.config.keys.verify(bearer(request.headers()), None, Right::Publish) {
        return (StatusCode::UNAUTHORIZED, why);
    }
    if version != CLUSTER_VERSION {
        let why = format!(
            "this ingest speaks version {CLUSTER_VERSION} of the protocol, and its front {version}: upgrade \
             all ingests of a pool together"
        );
        return (StatusCode::BAD_REQUEST, why);
    }
    tokio::spawn(async move {
        let link = hyper::upgrade::on(request).await.map_err(io::Error::other)?;
        serve(registry, front, TokioIo::new(link)).await
    });
    (StatusCode::SWITCHING_PROTOCOLS, String::new())
}

/// Takes the share that a front offers on a link, and tells how it stands until that needs to hear no more.
pub async fn serve(
    registry: Arc<Registry>,
    front: SocketAddr,
    link: impl AsyncRead + AsyncWrite + Send + 'static,
) -> io::Result<()> {
    let (records, mut words) = tokio::io::split(link);
    let mut records = BufReader::new(records);
    let Request { purpose, share } =
        timeout(CUT_TIMEOUTS * TIMEOUT, read_line(&mut records, &mut Vec::new())).await??;
    let taken = match purpose {
        Purpose::Live(Live { key, protocol, offer }) => {
            registry.await_key(&key).await;
            take_live(&registry, front, &share, &key, protocol, offer)
        }
        Purpose::Standby { key } => take_standby(&registry, front, &share, &key),
        Purpose::Backlog { call, is_last_try } => take_backlog(&registry, call, share, is_last_try),
    };
    let answer: Answer = taken.as_ref().map(drop).map_err(Refusal::to_string);
    // Even if the front has gone, the share is ended as any other.
    write_line(&mut words, &answer).await.ok();
    let Ok((borrower, writer)) = taken else { return words.shutdown().await };
    borrower.run(writer, records, words).await
}

/// How this ingest records a share.
fn setup(registry: &Registry, call: &CallName, share: &Share) -> LogSetup {
    LogSetup { max_width: registry.max_width(call), ..share.setup.with(registry.optics(call)) }
}

fn take_live(
    registry: &Arc<Registry>,
    front: SocketAddr,
    share: &Share,
    key: &str,
    protocol: Protocol,
    offer: Offer,
) -> Result<(Borrower, Writer), Refusal> {
    let admission = registry.check_key(key)?;
    let offer = Offer { is_unchecked: offer.is_unchecked || registry.is_unchecked(), ..offer };
    let (borrower, writer, stream) = borrow(registry, &admission, share, offer.is_unchecked)?;
    let content = Content::Read(stream.into());
    let connection = Connection::new(admission, offer, content, writer.closer.clone());
    registry.take_in(connection, key, protocol, front)?;
    Ok((borrower, writer))
}

fn take_standby(
    registry: &Arc<Registry>,
    front: SocketAddr,
    share: &Share,
    key: &str,
) -> Result<(Borrower, Writer), Refusal> {
    let admission = registry.check_key(key)?;
    if registry.is_unchecked() || registry.status().free_cores() == 0.0 {
        return Err(Refusal::Busy);
    }
    let (borrower, writer, stream) = borrow(registry, &admission, share, false)?;
    let (registry, closer) = (registry.clone(), writer.closer.clone());
    Standing { registry, admission, front, closer }.spawn(stream).map_err(|_| Refusal::Busy)?;
    Ok((borrower, writer))
}

/// Starts to read a share that is, or may become, live.
fn borrow(
    registry: &Arc<Registry>,
    admission: &Admission,
    share: &Share,
    is_unchecked: bool,
) -> Result<(Borrower, Writer, Sequel), Refusal> {
    let call = admission.key.call.clone();
    // The numbers that the front gives to backlogs before any take all have the parity of its first.
    let (now, fronts) = (new_take_id().0, share.setup.first_take.0);
    let first_take = TakeId(now + u64::from(now % 2 == fronts % 2));
    let setup = LogSetup { first_take, ..setup(registry, &admission.key.call, share) };
    let log = registry.open_log(admission, setup, is_unchecked)?;
    let (writer, reader) = connection::pipe();
    writer.closer.allow_moving();
    writer.closer.note_word(TIMEOUT);
    let borrower = Borrower::new(registry, call, log.watch(), true);
    Ok((borrower, writer, Sequel::of_link(share, reader, log)))
}

fn take_backlog(
    registry: &Arc<Registry>,
    call: CallName,
    share: Share,
    is_last_try: bool,
) -> Result<(Borrower, Writer), Refusal> {
    if registry.is_draining() {
        return Err(Refusal::Draining);
    }
    let log =
        registry.open_folder(&call, setup(registry, &call, &share), None).ok_or(Refusal::Busy)?;
    let log = log.map_err(|_| Refusal::Busy)?;
    let (writer, reader) = connection::pipe();
    let (watch, closer) = (log.watch(), writer.closer.clone());
    let keep = move || match log.borrow_backlog(&share, reader) {
        Ok(()) => closer.close("the backlog has ended"),
        Err(why) => {
            closer.note_trouble(Trouble::Spool);
            closer.close(&why);
        }
    };
    std::thread::Builder::new().name("backlog".into()).spawn(keep).map_err(|_| Refusal::Busy)?;
    tracing::info!(%call, "recording a backlog that another tiler has not saved");
    Ok((Borrower { is_last_try, ..Borrower::new(registry, call, watch, false) }, writer))
}

/// A share that this ingest has taken.
struct Borrower {
    registry: Arc<Registry>,
    call: CallName,
    watch: Arc<LogWatch>,
    is_live: bool,
    /// Whether it is a backlog that stays in the spool if it cannot be recorded.
    is_last_try: bool,
}

impl Borrower {
    fn new(registry: &Arc<Registry>, call: CallName, watch: LogWatch, is_live: bool) -> Self {
        let watch = match &registry.config.saving.spool {
            Some(spool) => spool.borrow(watch),
            None => watch.into(),
        };
        Self { registry: registry.clone(), call, watch, is_live, is_last_try: false }
    }

    async fn run(
        self,
        writer: Writer,
        records: impl AsyncRead + Unpin + Send + 'static,
        mut words: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (closer, registry, call) =
            (writer.closer.clone(), self.registry.clone(), self.call.clone());
        let has_next = move || registry.has_connection(&call);
        let mut receiving = tokio::spawn(receive_share(records, writer, has_next));
        // A process that exits before its last word would have the front lend frames again that are saved.
        let mut unreported = Some(self.registry.await_report());
        let mut open_ms = clock::wall_time().ms();
        loop {
            let now_ms = clock::wall_time().ms().max(closer.sent_until_ms().unwrap_or(0));
            let (is_whole, closed) = (receiving.is_finished(), closer.reason());
            let (standing, is_tiled) =
                (self.registry.standing_of(&closer), self.is_live && closed.is_none());
            let wants_standby = self.is_live && self.registry.wants_standby(&self.call);
            let is_watched = is_tiled && (wants_standby || standing.is_some());
            let patience = clock::duration(params().standby_patience);
            closer.note_word(if is_watched { patience } else { TIMEOUT });
            open_ms = if closed.is_none() { now_ms } else { open_ms };
            let is_own = self.is_live && closed.as_deref() != Some(REPLACED);
            let misdated_take =
                self.registry.take_of(&self.call).filter(|it| is_own && it.0 > now_ms);
            let is_over = self.watch.is_over();
            let is_in_spool = !self.is_live && self.watch.is_left_whole();
            let receipt = self.watch.receipt(is_in_spool && self.is_saved().await);
            if is_in_spool && self.spool().is_some_and(|it| it.has_set_aside(&self.watch)) {
                closer.note_trouble(Trouble::Decoder);
            } else if is_in_spool && self.watch.is_spoilt() && closer.trouble().is_none() {
                tracing::warn!(call = %self.call, "the spool has lost some of a backlog, which its front still has");
                closer.note_trouble(Trouble::Spool);
            }
            // A drain saves its spool only at its end, for which it may be waiting for this very front.
            let is_awaited = !is_over
                || (is_in_spool && closer.trouble().is_none() && !self.registry.is_draining());
            let is_last = receipt.is_final() || self.watch.folder().is_none() || !is_awaited;
            let (verdict, is_warm) = (closer.verdict(), standing == Some(true));
            let is_cut_off = is_tiled && self.registry.is_cut_off(&self.call);
            let word = Word {
                verdict,
                closed,
                trouble: closer.trouble(),
                open_ms,
                misdated_take,
                receipt,
                wants_standby,
                is_warm,
                is_cut_off,
            };
            write_line(&mut words, &word).await?;
            unreported.take_if(|_| is_over || is_last);
            if self.watch.has_hole() {
                // Its front then has the rest recorded again, and goes on with another take.
                closer.abandon();
                receiving.abort();
                return words.shutdown().await;
            }
            if is_whole && word.closed.is_some() && is_last {
                if is_in_spool && word.trouble == Some(Trouble::Decoder) && !self.is_last_try {
                    self.give_back().await?;
                }
                return words.shutdown().await;
            }
            tokio::select! {
                () = sleep(if is_watched { BEAT } else { TIMEOUT / WORDS }) => {}
                _ = &mut receiving, if !is_whole => {}
                _ = closer.closed(), if word.closed.is_none() => {}
            }
        }
    }

    fn spool(&self) -> Option<&Spool> {
        self.registry.config.saving.spool.as_ref()
    }

    /// Removes a backlog that this ingest cannot record. It would keep its recording from being whole.
    async fn give_back(&self) -> io::Result<()> {
        let (spool, watch) = (self.spool().cloned(), self.watch.clone());
        tokio::task::spawn_blocking(move || spool.map_or(Ok(()), |it| it.give_back(&watch))).await?
    }

    /// Whether the spool has nothing left to save of a backlog.
    async fn is_saved(&self) -> bool {
        let (spool, call, watch) = (self.spool().cloned(), self.call.clone(), self.watch.clone());
        let look = move || spool.is_some_and(|it| it.has_saved(&call, &watch));
        tokio::task::spawn_blocking(look).await.unwrap_or(false)
    }
}

async fn receive_share(
    mut records: impl AsyncRead + Unpin,
    writer: Writer,
    has_next: impl Fn() -> bool,
) -> io::Result<()> {
    let mut buffer = BytesMut::new();
    loop {
        if buffer.capacity() == 0 {
            buffer.reserve(u16::MAX.into());
        }
        // A front that hangs would never end a closed stream, behind which the call's next one waits.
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
            read = records.read_buf(&mut buffer) => read,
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
    use crate::testing;

    #[tokio::test]
    async fn a_draining_tiler_waits_for_the_end_of_a_stream_that_its_front_holds_back() {
        let ((writer, _reader), (front, stream)) = (connection::pipe(), tokio::io::duplex(1));
        writer.closer.close(DRAINING);
        let end = async {
            sleep(2 * TIMEOUT).await;
            drop(front);
        };
        tokio::join!(receive_share(stream, writer, || false), end).0.unwrap();
    }

    #[tokio::test]
    async fn a_front_of_another_version_is_refused_with_the_way_out() {
        let (registry, _) = testing::registry();
        let token = registry.config.keys.issue(None, &[Right::Publish], Duration::from_secs(60));
        let ask = async |version| {
            let request =
                extract::Request::builder().header("authorization", format!("Bearer {token}"));
            let front = Extension(([127, 0, 0, 1], 1).into());
            let request = request.body(Default::default()).unwrap();
            accept(State(registry.clone()), front, Path(version), request).await
        };
        assert_eq!(ask(CLUSTER_VERSION).await.0, StatusCode::SWITCHING_PROTOCOLS);
        let (status, why) = ask(CLUSTER_VERSION - 1).await;
        assert!(status == StatusCode::BAD_REQUEST && why.contains("upgrade all ingests"), "{why}");
    }
}
