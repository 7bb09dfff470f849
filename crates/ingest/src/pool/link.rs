//! A front's end of the link to a tiler.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use panorelay_media::Loan;
use panorelay_node::clock;
use panorelay_node::http::Client;
use panorelay_node::keys::Keys;
use panorelay_node::tls::Trust;
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::wire::CLUSTER_VERSION;
use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::standby::Pulse;
use super::tiler;
use super::wire::{
    Answer, BEAT, Live, Purpose, Request, TIMEOUT, WORDS, Word, read_line, write_line,
};
use crate::closer::{Closer, Verdict};
use crate::connection::REPLACED;
use crate::peers::Peer;
use crate::registry::Registry;

/// Why a link closes if its tiler does not say.
pub const LOST: &str = "the ingest that tiled the stream has stopped answering";
/// How many records may wait between the thread that reads a share and the task that sends it.
const QUEUED_RECORDS: usize = 64;

/// A share on its way to a tiler. It goes on by itself until the tiler has saved it, or is lost.
pub struct Link {
    /// How the tiler stands.
    pub tiler: Closer,
    pub loan: Arc<Loan>,
    /// Ends with the loan, and says whether the tiler has settled it.
    pub task: JoinHandle<bool>,
    pub pulse: Arc<Mutex<Pulse>>,
    /// Takes a record that goes ahead of those that wait.
    urgent: Sender<Vec<u8>>,
}

impl Link {
    /// Takes the share back, as if the tiler had been silent for too long.
    pub fn give_up(&self) {
        self.loan.end();
        self.tiler.close(LOST);
    }

    /// The same for a tiler that may go on talking for long without saving. Its link would keep the log open.
    pub fn hang_up(&self) {
        self.give_up();
        self.task.abort();
    }

    /// Makes a standby the live tiler. False if the stream needs none.
    pub fn promote(&self, terms: &Live) -> bool {
        let note = serde_json::to_vec(terms).expect("it has no map");
        // If the link has just broken, its loan is ended with it.
        self.loan.promote(&note).map(|record| self.urgent.try_send(record)).is_some()
    }
}

/// Why a tiler has not taken a share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Declined {
    Refused,
    /// It has a newer connection of the same camera.
    Replaced,
    Unanswered,
}

/// Offers a share of a call to a peer, or else to this ingest.
pub async fn open(
    registry: &Arc<Registry>,
    peer: Option<&Peer>,
    call: &CallName,
    purpose: Purpose,
    loan: Loan,
) -> Result<Link, Declined> {
    let Some(peer) = peer else {
        let (near, far) = tokio::io::duplex(1 << 16);
        tokio::spawn(tiler::serve(registry.clone(), ([127, 0, 0, 1], 0).into(), far));
        return lend(registry, near, call, purpose, loan).await;
    };
    let client = client_of(peer, &registry.config.keys);
    match client.upgrade(peer.address, &format!("/streams/{CLUSTER_VERSION}")).await {
        Ok(link) => lend(registry, link, call, purpose, loan).await,
        Err(error) => {
            tracing::warn!(%call, tiler = %peer.address, %error, "cannot reach a tiler");
            Err(Declined::Unanswered)
        }
    }
}

async fn lend(
    registry: &Arc<Registry>,
    link: impl AsyncRead + AsyncWrite + Send + 'static,
    call: &CallName,
    purpose: Purpose,
    loan: Loan,
) -> Result<Link, Declined> {
    let (words, mut records) = tokio::io::split(link);
    let mut words = BufReader::new(words);
    let request = Request { purpose, share: loan.share().clone() };
    let ask = async {
        write_line(&mut records, &request).await?;
        read_line::<Answer>(&mut words, &mut Vec::new()).await
    };
    let answer = timeout(TIMEOUT, ask).await.ok().and_then(Result::ok);
    let declined = |why| if why == REPLACED { Declined::Replaced } else { Declined::Refused };
    answer.ok_or(Declined::Unanswered)?.map_err(declined)?;
    let (tiler, loan) = (Closer::new(Weak::new()), Arc::new(loan));
    let (pulse, (urgent, urgent_records)) = (Arc::<Mutex<Pulse>>::default(), mpsc::channel(1));
    let listener = Listener {
        pulse: pulse.clone(),
        registry: registry.clone(),
        call: call.clone(),
        tiler: tiler.clone(),
        loan: loan.clone(),
    };
    let task = tokio::spawn(async move {
        let send = async {
            // If this fails, so does the reading.
            send_share(&listener.loan, urgent_records, records).await.ok();
            std::future::pending().await
        };
        let is_settled = tokio::select! {
            is_settled = listener.listen(words) => is_settled,
            never = send => never,
        };
        listener.loan.end();
        listener.tiler.close(LOST);
        is_settled
    });
    Ok(Link { tiler, loan, task, pulse, urgent })
}

async fn send_share(
    loan: &Loan,
    mut urgent: Receiver<Vec<u8>>,
    mut link: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let ((sender, mut queue), mut records) = (mpsc::channel(QUEUED_RECORDS), loan.records());
    let read = move || records.try_for_each(|record| sender.blocking_send(record));
    std::thread::Builder::new().name("share".into()).spawn(read)?;
    loop {
        let record = tokio::select! {
            biased;
            Some(record) = urgent.recv() => Some(record),
            record = queue.recv() => record,
        };
        let Some(record) = record else { break };
        link.write_all(&record).await?;
        if queue.is_empty() {
            link.flush().await?;
        }
    }
    link.shutdown().await
}

/// Takes in what one tiler says.
struct Listener {
    registry: Arc<Registry>,
    call: CallName,
    tiler: Closer,
    loan: Arc<Loan>,
    pulse: Arc<Mutex<Pulse>>,
}

impl Listener {
    /// Returns whether the tiler has settled its share before it fell silent.
    async fn listen(&self, mut words: impl AsyncBufRead + Unpin) -> bool {
        let (mut line, mut is_settled) = (Vec::new(), false);
        // Silence is counted beat by beat, so that a pause of this process is not taken for the tiler's.
        while self.pulse.lock().silence < TIMEOUT {
            match timeout(BEAT, read_line::<Word>(&mut words, &mut line)).await {
                Ok(Ok(word)) => {
                    is_settled |= word.receipt.is_final();
                    self.hear(word);
                }
                Ok(Err(_)) => break,
                Err(_) => self.pulse.lock().silence += BEAT,
            }
        }
        is_settled
    }

    fn hear(&self, word: Word) {
        let Word {
            verdict,
            closed,
            trouble,
            open_ms,
            misdated_take,
            receipt,
            wants_standby,
            is_warm,
            is_cut_off,
        } = word;
        let words = self.pulse.lock().words + 1;
        let decoded_s = receipt.decoded_s;
        *self.pulse.lock() =
            Pulse { words, silence: Duration::ZERO, wants_standby, is_warm, is_cut_off, decoded_s };
        match verdict {
            Verdict::Deleted(stream) => self.registry.erase_stream(&self.call, stream),
            Verdict::TooLate(stream) => self.registry.refuse_stream(&self.call, stream),
            Verdict::Pending | Verdict::Accepted | Verdict::Busy | Verdict::Unusable => {}
        }
        self.loan.note(receipt);
        self.tiler.note_misdated_take(misdated_take);
        self.tiler.set_peers_word(verdict, open_ms);
        trouble.inspect(|&trouble| self.tiler.note_trouble(trouble));
        closed.inspect(|reason| self.tiler.close(reason));
    }
}

pub(super) fn client_of(peer: &Peer, keys: &Keys) -> Client {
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

/// When the stream of a link that has closed lost its tiler, in milliseconds since 1970. That is after its last
/// take there began, and before any newer connection's.
pub fn lost_ms(link: &Closer) -> u64 {
    let (now_ms, word_ms) = (clock::wall_time().ms(), (TIMEOUT / WORDS).as_millis() as u64);
    match (link.open_ms(), link.reason().as_deref()) {
        (Some(open_ms), Some(LOST)) => open_ms.max(now_ms.min(open_ms + word_ms)),
        // The clock that has numbered that take may be ahead of this one.
        (open_ms, _) => now_ms.max(open_ms.or(link.sent_until_ms()).unwrap_or(0)),
    }
}

#[cfg(test)]
impl Link {
    /// One that leads nowhere, and whose tiler has said this.
    pub fn with_pulse(loan: Loan, pulse: Pulse) -> Self {
        let (task, urgent) = (tokio::spawn(std::future::pending()), mpsc::channel(1).0);
        let (tiler, pulse) = (Closer::new(Weak::new()), Arc::new(Mutex::new(pulse)));
        Self { tiler, loan: loan.into(), task, pulse, urgent }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::DRAINING;

    #[test]
    fn a_stream_moves_after_its_last_take_began_even_if_its_fronts_clock_is_slow() {
        let (link, tilers_ms) = (Closer::new(Weak::new()), clock::wall_time().ms() + 60_000);
        link.set_peers_word(Verdict::Accepted, tilers_ms);
        link.close(DRAINING);
        assert_eq!(lost_ms(&link), tilers_ms);
    }
}
