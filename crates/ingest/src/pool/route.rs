//! Takes one connection of a camera to one tiler after another.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use panorelay_media::{Loan, Provenance, Sequel, StreamLog};
use tokio::sync::watch;
use tokio::time::sleep;

use super::backlog::{Backlogs, LOOK_EVERY, PEERS_TRIED};
use super::link::{self, Declined, Link};
use super::notices::{Notices, tell_fault};
use super::standby::front::Standby;
use super::wire::{BEAT, Live, Purpose};
use crate::closer::{Trouble, Verdict};
use crate::connection::{self, Closer, Connection, Content, DRAINING, Fit, NO_ROOM, Offer, Writer};
use crate::feed::SILENCE_TIMEOUT;
use crate::key::Admission;
use crate::peers::Peer;
use crate::registry::{Protocol, Refusal, Registry};

/// How long a stream whose last keyframe is no longer kept may take to bring the next.
const KEYFRAME_WAIT: Duration = Duration::from_secs(60);
/// How long a stream that has lost its tiler waits for another, as for one that is restarting. One that is being
/// spooled waits on.
const TILER_WAIT: Duration = Duration::from_secs(10);
const RETRY_EVERY: Duration = Duration::from_millis(500);
/// About how far before its present a stream that has waited goes live again.
pub(crate) const JUST_LIVE: Duration = Duration::from_secs(5);
/// Decoders that fail within this time of each other do so for their stream.
const SAME_FAULT: Duration = Duration::from_secs(60);
/// A camera that was heard this recently is sending.
const JUST_HEARD: Duration = Duration::from_millis(100);
const NO_KEYFRAME: &str = "its tiler has gone, and the stream has had no keyframe for too long";
const ENDED_BY_CAMERA: &str = "the stream has ended";
const UNANSWERED: &str = "no ingest of the pool that has room answers";
const UNTILED: &str =
    "no ingest of the pool takes its stream: it is being recorded, and viewers have no picture";
const UNWITNESSED: &str = "the stream is not live until the catalog or a relay's HTTP port answers, since its SRT \
                           handshake may be a copy";
/// Why a connection is refused whose handshake has been seen before.
pub const COPIED: &str = "its handshake is a copy of an earlier one";

/// The question whether a connection's handshake is new to the cluster. It is asked until somebody answers.
pub type Claim = Pin<Box<dyn Future<Output = bool> + Send>>;

/// Admits a camera that shows a stream key.
pub fn admit(
    registry: &Arc<Registry>,
    key: &str,
    protocol: Protocol,
    address: SocketAddr,
) -> Result<Writer, Refusal> {
    admit_claiming(registry, key, protocol, address, None)
}

/// Like [`admit`]. While a `claim` is unanswered, the stream is only logged, and replaces no other.
pub fn admit_claiming(
    registry: &Arc<Registry>,
    key: &str,
    protocol: Protocol,
    address: SocketAddr,
    claim: Option<Claim>,
) -> Result<Writer, Refusal> {
    let writer = accept(registry, key, protocol, address, claim);
    writer.inspect_err(|&refusal| registry.refuse(key, protocol, address, refusal))
}

fn accept(
    registry: &Arc<Registry>,
    key: &str,
    protocol: Protocol,
    address: SocketAddr,
    claim: Option<Claim>,
) -> Result<Writer, Refusal> {
    let is_unchecked = registry.is_unchecked();
    let admission = registry.check_key(key)?;
    let call = admission.key.call.clone();
    let may_move =
        !registry.is_handing_over() && registry.peers().iter().any(|it| it.may_take(&call));
    let offer = Offer { is_unchecked, ..Fit::Narrowed.into() };
    if !may_move && !admission.records() && claim.is_none() {
        return registry.admit(key, protocol, address, offer);
    }
    let (writer, camera) = connection::pipe();
    let closer = writer.closer.clone();
    let mut setup = registry.name_stream(&admission, &closer);
    setup.provenance = may_move.then(Provenance::random);
    let log = registry.open_log(&admission, setup, is_unchecked)?;
    let arrivals = camera.arrivals();
    log.accept(protocol.container(), camera, arrivals);
    let registry = registry.clone();
    let (hold, standby) = (None, Standby::new(registry.clone(), log.clone()));
    let route = Route {
        registry,
        admission,
        protocol,
        address,
        log,
        closer,
        offer,
        may_move,
        hold,
        standby,
        is_untiled: Arc::default(),
    };
    route.registry.add_route(call, route.closer.clone(), &route.log);
    // Without a choice, a camera that is refused hears of that before it sends anything.
    let is_decided = !may_move && claim.is_none();
    let first = is_decided
        .then(|| route.log.lend_live())
        .flatten()
        .map(|loan| route.lend_here(loan, key, offer));
    let first = first.transpose().inspect_err(|_| route.registry.remove_route(&route.closer))?;
    tokio::spawn(route.run(first, claim));
    Ok(writer)
}

struct Route {
    registry: Arc<Registry>,
    admission: Admission,
    protocol: Protocol,
    /// The camera's address, its stream, and what cuts it off.
    address: SocketAddr,
    log: Arc<StreamLog>,
    closer: Closer,
    /// What the next tiler is told.
    offer: Offer,
    /// Whether it came while the ingest had peers.
    may_move: bool,
    /// The draining tiler that has let the stream go, until another has accepted it.
    hold: Option<link::Hold>,
    standby: Standby,
    /// Whether it has long been without a tiler, and is only recorded.
    is_untiled: Arc<AtomicBool>,
}

/// A tiler to try: a peer, or else this ingest.
type Choice = (Option<Peer>, Fit);

/// A tiler that has been lent the live stream.
enum Tiler {
    /// This ingest. Its loan is left to it for good once it has accepted the stream.
    Own(Closer, Option<Loan>),
    Peer(Peer, Link),
}

/// How a tiler has let go of the stream.
enum Parting {
    /// For good, and the camera is told why.
    Final(String),
    /// It has no room, or has gone before it accepted the stream.
    Passed(Declined),
    /// Its decoder has failed, for this reason. Only a second failure shows that the stream is at fault.
    Failed(String),
    /// It has had the stream, and another is to go on.
    Moved,
    /// Its recording has been deleted, and the rest is a new stream.
    Erased,
}

/// The search for the next tiler.
#[derive(Default)]
struct Search {
    choices: VecDeque<Choice>,
    /// How many pieces had come when the last tiler let go. None while the stream has had none.
    lost_at: Option<u64>,
    /// Where the stream would have gone on then, by its own times, and when that was.
    resumed: Option<(f64, Instant)>,
    /// That tiler, until its standby has been turned to.
    left: Option<Peer>,
    /// Whether any tiler might have had room, and has not answered.
    is_unanswered: bool,
    /// Whether one has a newer connection of the call's camera.
    is_replaced: bool,
    /// When a decoder last failed, what its tiler had made of the stream, and why.
    failure: Option<(Instant, Verdict, String)>,
}

impl Search {
    /// How much of the stream a live share that begins at `from_s` leaves out. The first tells where the stream
    /// stood when the search `began`, unless it has `awaited` a keyframe.
    fn skipped_ms(&mut self, from_s: f64, began: Instant, awaited: Duration) -> u64 {
        if from_s == f64::MIN {
            return 0;
        }
        let (first_s, at) = *self.resumed.get_or_insert((from_s - awaited.as_secs_f64(), began));
        // A stream may come faster than it plays.
        ((from_s - first_s).min(at.elapsed().as_secs_f64()) * 1e3) as u64
    }

    /// Notes that a tiler's decoder has failed, and says whether another is worth trying.
    fn note_failure(&mut self, tiler: &Tiler, reason: &str) -> bool {
        let (verdict, address) = (tiler.closer().verdict(), tiler.address());
        self.choices.retain(|(peer, _)| peer.as_ref().map(|it| it.address) != address);
        let last = self.failure.replace((Instant::now(), verdict, reason.into()));
        // One that could not start has not looked at the stream.
        let blames = |verdict| verdict != Verdict::Pending;
        !(blames(verdict)
            && last.is_some_and(|(at, it, _)| blames(it) && at.elapsed() < SAME_FAULT))
    }
}

impl Route {
    async fn run(mut self, first: Option<Tiler>, claim: Option<Claim>) {
        let (over, is_over) = watch::channel(false);
        let backlogs = Backlogs {
            registry: self.registry.clone(),
            admission: self.admission.clone(),
            log: self.log.clone(),
            is_unchecked: self.offer.is_unchecked,
            is_over,
            is_untiled: self.is_untiled.clone(),
        };
        let live = async {
            let reason = self.visit_tilers(first, claim).await;
            self.closer.close(&reason);
            self.log.end_reservation();
            self.hold = None;
            self.standby.dismiss();
            over.send_replace(true);
        };
        tokio::join!(live, backlogs.run());
        self.registry.note_stream(&self.closer, &self.log);
        // A drain's last step waits only for logs that have begun to close.
        let Self { registry, closer, log, standby, .. } = self;
        drop((log, backlogs, standby));
        registry.remove_route(&closer);
    }

    /// Returns what the camera is told in the end.
    async fn visit_tilers(&mut self, mut next: Option<Tiler>, claim: Option<Claim>) -> String {
        let mut search = Search::default();
        if let Some(claim) = claim {
            if let Err(reason) = self.await_answer(claim).await {
                return reason;
            }
            // Its camera may have connected anew meanwhile.
            search.lost_at = Some(self.log.received());
        }
        search.choices = self.choices(Fit::Narrowed, None);
        loop {
            let mut tiler = match next.take() {
                Some(tiler) => tiler,
                None => {
                    let is_waiting = search.lost_at.is_some() && self.log.is_recorded();
                    self.registry.set_route_waiting(&self.closer, is_waiting);
                    let found = self.find_tiler(&mut search).await;
                    self.end_wait(found.as_ref().err().filter(|it| *it != ENDED_BY_CAMERA));
                    match found {
                        Ok(tiler) => tiler,
                        Err(reason) => return reason,
                    }
                }
            };
            let parting = match self.follow(&mut tiler).await {
                parting if search.lost_at.is_some() && self.has_starved(&tiler, &parting) => {
                    search.choices = self.choices(Fit::Any, None);
                    tiler.take_back()
                }
                Parting::Failed(reason) if search.note_failure(&tiler, &reason) => {
                    tiler.take_back()
                }
                parting => parting,
            };
            match (parting, tiler) {
                (Parting::Final(reason) | Parting::Failed(reason), tiler) => {
                    if search.lost_at.is_none() && self.is_refused(tiler.closer().verdict()) {
                        self.turn_away();
                    }
                    return reason;
                }
                (Parting::Passed(how), _) => search.is_unanswered |= how == Declined::Unanswered,
                (Parting::Moved, Tiler::Peer(peer, link)) => {
                    let (call, why) = (&self.admission.key.call, link.tiler.reason());
                    tracing::info!(%call, why, "moving a camera to another tiler");
                    (self.offer.moved_ms, self.offer.waited_ms) =
                        (Some(link::lost_ms(&link.tiler)), 0);
                    self.offer.misdated_take =
                        self.offer.misdated_take.max(link.tiler.misdated_take());
                    search.choices = self.choices(Fit::Any, Some(peer.clone()));
                    (search.left, search.is_replaced, search.resumed) = (Some(peer), false, None);
                    search.lost_at = Some(self.log.received());
                }
                (Parting::Erased | Parting::Moved, _) => {
                    (self.offer.moved_ms, self.offer.waited_ms) = (None, 0);
                    self.standby.dismiss();
                    search.choices = self.choices(Fit::Any, None);
                    search.lost_at = Some(self.log.received());
                }
            }
        }
    }

    /// Whether its camera is connected, and nothing that it has sent is recent enough to go live.
    fn is_stalled(&self) -> bool {
        self.closer.silence() > JUST_LIVE && !self.log.has_ended()
    }

    /// Whether a tiler has given up waiting for a picture of such a camera, which is no fault of the stream.
    fn has_starved(&self, tiler: &Tiler, parting: &Parting) -> bool {
        let is_taken_back = matches!(
            (parting, tiler),
            (Parting::Failed(_), _) | (Parting::Final(_), Tiler::Peer(..))
        );
        is_taken_back && tiler.closer().verdict() == Verdict::Unusable && self.is_stalled()
    }

    /// Waits until the cluster says that the connection is no copy of another. Fails with what the camera is told.
    async fn await_answer(&self, mut claim: Claim) -> Result<(), String> {
        let call = &self.admission.key.call;
        tracing::warn!(%call, "{UNWITNESSED}");
        self.registry.note_outcome(call, Some(UNWITNESSED.into()));
        let outcome = loop {
            tokio::select! {
                is_new = &mut claim => break is_new.then_some(()).ok_or(COPIED.into()),
                reason = self.closer.closed() => break Err(reason),
                () = sleep(LOOK_EVERY) => {}
            }
            if self.log.has_ended() {
                break Err(ENDED_BY_CAMERA.into());
            }
        };
        self.registry.note_outcome(call, None);
        outcome
    }

    /// Lets go of a connection that is refused, as if it had never come.
    fn turn_away(&self) {
        self.log.discard();
        self.registry.forget_connection(&self.closer);
    }

    /// Whether a stream that no tiler has accepted is none that could be recorded, or its camera has been told
    /// in time that there is no room for it.
    fn is_refused(&self, verdict: Verdict) -> bool {
        verdict == Verdict::Unusable || (verdict == Verdict::Busy && !self.closer.has_ended())
    }

    /// Offers the stream until a tiler takes it. Fails with what the camera is told.
    async fn find_tiler(&mut self, search: &mut Search) -> Result<Tiler, String> {
        self.registry.set_route_busy(&self.closer, true);
        let (began, mut sending_since) = (Instant::now(), None);
        let (mut stalled_at, mut seeking_since) = (began, began);
        loop {
            // No tiler has the stream that was deleted.
            self.registry.take_erasure(&self.closer);
            let config = &self.registry.config;
            // Without a tiler, no relay tells of an end.
            let is_open =
                search.lost_at.is_none() || (config.terms)(&self.admission.key.call).is_open;
            if self.registry.is_route_ended(&self.closer) || !is_open {
                return Err(connection::ENDED.into());
            }
            let key =
                self.admission.renew(&*config.keys, &config.terms).ok_or(connection::WITHDRAWN)?;
            let call = &self.admission.key.call;
            let has_ended = self.log.has_ended();
            if has_ended && search.lost_at.is_some() {
                return Err(ENDED_BY_CAMERA.into());
            }
            if self.is_stalled() && search.lost_at.is_some_and(|it| it != self.log.received()) {
                search.lost_at = Some(self.log.received());
                (stalled_at, sending_since) = (Instant::now(), None);
                // None of it can go live any more, so it all becomes a backlog, which grows no further.
                drop(self.log.lend_live());
                self.end_wait(None);
            }
            // No tiler is tried in a stall.
            if self.is_stalled() && search.lost_at.is_some() {
                seeking_since = Instant::now();
            }
            // The old stream of a camera that has since connected anew must not take the call over.
            let is_sending = search.lost_at != Some(self.log.received());
            if (is_sending || self.closer.silence() < JUST_HEARD)
                && let Some(left) = search.left.take()
            {
                let offer = Offer { fit: Fit::Any, is_unchecked: false, ..self.offer };
                let terms = Live { key: key.clone(), protocol: self.protocol, offer };
                if let Some((peer, link)) = self.standby.promote(&left, &terms) {
                    tracing::info!(%call, tiler = %peer.address, "its standby takes over");
                    return Ok(Tiler::Peer(peer, link));
                }
            }
            let Some(loan) = is_sending.then(|| self.log.lend_live()).flatten() else {
                if has_ended || (!is_sending && stalled_at.elapsed() > SILENCE_TIMEOUT) {
                    return Err(ENDED_BY_CAMERA.into());
                }
                if is_sending
                    && sending_since.get_or_insert_with(Instant::now).elapsed() > KEYFRAME_WAIT
                {
                    self.registry.note_outcome(call, Some(NO_KEYFRAME.into()));
                    return Err(NO_KEYFRAME.into());
                }
                sleep(LOOK_EVERY / 5).await;
                continue;
            };
            if self.offer.moved_ms.is_some() {
                let awaited = sending_since.map_or(Duration::ZERO, |it| it.elapsed());
                self.offer.waited_ms = search.skipped_ms(loan.start_s(), began, awaited);
            }
            let Some((peer, fit)) = search.choices.pop_front() else {
                drop(loan);
                let may_return = search.lost_at.is_some() && self.may_move;
                let is_overdue = seeking_since.elapsed() > TILER_WAIT;
                if !may_return || (is_overdue && (search.is_replaced || !self.is_spooling())) {
                    return Err(self.give_up(search));
                }
                if is_overdue {
                    self.wait_on();
                }
                sleep(RETRY_EVERY).await;
                search.choices = self.choices(Fit::Any, None);
                continue;
            };
            let offer = Offer { fit, ..self.offer };
            let Some(peer) = peer else {
                match self.registry.has_room_for(call).then(|| self.lend_here(loan, &key, offer)) {
                    Some(Ok(tiler)) => return Ok(tiler),
                    _ => continue,
                }
            };
            // A peer checks the key by its own copy of the calls.
            let offer = Offer { is_unchecked: false, ..offer };
            let purpose = Purpose::Live(Live { key, protocol: self.protocol, offer });
            match link::open(&self.registry, Some(&peer), call, purpose, loan).await {
                Ok(link) => return Ok(Tiler::Peer(peer, link)),
                Err(how) => {
                    search.is_unanswered |= how == Declined::Unanswered;
                    search.is_replaced |= how == Declined::Replaced;
                }
            }
        }
    }

    /// Whether the spool keeps what the camera may yet send.
    fn is_spooling(&self) -> bool {
        self.log.is_recorded()
            && self.log.problem().is_none()
            && self.closer.silence() < SILENCE_TIMEOUT
    }

    /// Notes that the stream has waited for a tiler for longer than usual.
    fn wait_on(&self) {
        let call = &self.admission.key.call;
        if !self.is_untiled.swap(true, Ordering::Relaxed) {
            tracing::warn!(%call, "{UNTILED}");
            self.registry.set_route_untiled(&self.closer, true);
        }
        self.registry.note_outcome(call, Some(UNTILED.into()));
    }

    /// Notes that such a wait is over, with a `problem` or none.
    fn end_wait(&self, problem: Option<&String>) {
        if self.is_untiled.swap(false, Ordering::Relaxed) {
            self.registry.set_route_untiled(&self.closer, false);
            self.registry.note_outcome(&self.admission.key.call, problem.cloned());
        }
    }

    /// Notes that no tiler takes the stream, and returns why.
    fn give_up(&self, search: &Search) -> String {
        if let Some((_, verdict, why)) =
            search.failure.as_ref().filter(|it| it.1 != Verdict::Accepted)
        {
            if search.lost_at.is_none() && !search.is_unanswered && self.is_refused(*verdict) {
                self.turn_away();
            }
            return why.clone();
        }
        let busy = Refusal::Busy.to_string();
        let why = if search.is_unanswered { format!("{busy}, or {UNANSWERED}") } else { busy };
        self.registry.refuse(self.admission.text(), self.protocol, self.address, Refusal::Busy);
        self.registry.note_outcome(&self.admission.key.call, Some(why.clone()));
        if search.lost_at.is_none() && !search.is_unanswered && self.is_refused(Verdict::Busy) {
            self.turn_away();
        }
        why
    }

    fn lend_here(&self, loan: Loan, key: &str, offer: Offer) -> Result<Tiler, Refusal> {
        let (closer, content) =
            (self.closer.branch(), Content::Read(Sequel::of_loan(&loan).into()));
        let connection = Connection::new(self.admission.clone(), offer, content, closer.clone());
        self.registry.take_in(connection, key, self.protocol, self.address)?;
        Ok(Tiler::Own(closer, Some(loan)))
    }

    /// First all who might tile it at full width, this ingest before the others. Then the same by their room,
    /// with a `looser` fit. The tiler that has just `left` it comes last. No standby could take over from this
    /// ingest, which has the camera's connection, so a call that asks for one goes to a peer if there are two.
    fn choices(&self, looser: Fit, left: Option<Peer>) -> VecDeque<Choice> {
        if !self.may_move {
            return [(None, looser)].into();
        }
        let (call, own_cores) = (&self.admission.key.call, self.registry.status().free_cores());
        let room = |tiler: &Option<Peer>| match tiler {
            Some(peer) if peer.calls.contains(call) => f64::MAX,
            None if self.registry.is_running(call) => f64::MAX,
            _ => tiler.as_ref().map_or(own_cores, |peer| peer.free_cores),
        };
        let peers = self.registry.peers().into_iter().filter(|peer| peer.may_take(call));
        let (mut last, peers): (Vec<_>, Vec<_>) =
            peers.partition(|peer| left.as_ref().is_some_and(|it| it.address == peer.address));
        let tried = peers_tried(last.first().into_iter().chain(&left));
        let last = last.pop().or(left.filter(|_| self.hold.is_some()));
        let mut tilers = Vec::from_iter(peers.into_iter().map(Some));
        tilers.sort_by(|a, b| room(b).total_cmp(&room(a)));
        tilers.truncate(tried);
        let goes_to_peer = self.asks_for_standby() && tilers.len() > 1;
        tilers.insert(if goes_to_peer { tilers.len() } else { 0 }, None);
        let mut choices = VecDeque::from_iter(tilers.iter().map(|it| (it.clone(), Fit::Full)));
        tilers.sort_by(|a, b| room(b).total_cmp(&room(a)));
        choices.extend(tilers.into_iter().chain(last.into_iter().map(Some)).map(|it| (it, looser)));
        choices
    }

    fn asks_for_standby(&self) -> bool {
        (self.registry.config.terms)(&self.admission.key.call).standby == Some(true)
    }

    /// Waits until a tiler lets go of the live stream.
    async fn follow(&mut self, tiler: &mut Tiler) -> Parting {
        let (closer, mut notices) = (tiler.closer().clone(), Notices::default());
        loop {
            if let Tiler::Peer(peer, link) = tiler
                && closer.verdict() == Verdict::Accepted
            {
                self.standby.tend(&mut self.admission, peer, link);
            }
            let (reason, verdict) = (closer.reason(), closer.verdict());
            let has_failed = closer.trouble() == Some(Trouble::Decoder);
            if self.registry.take_erasure(&self.closer) {
                return Parting::Erased;
            }
            self.registry.note_stream(&self.closer, &self.log);
            if verdict == Verdict::Accepted {
                self.hold = None;
                self.registry.set_route_waiting(&self.closer, false);
            }
            let parting = match tiler {
                _ if reason.as_deref() == Some(NO_ROOM) => Some(Parting::Passed(Declined::Refused)),
                Tiler::Own(_, Some(_))
                    if has_failed && self.may_move && verdict != Verdict::Accepted =>
                {
                    reason.clone().map(Parting::Failed)
                }
                Tiler::Own(_, loan) => self.look_at_own(loan, reason.clone(), verdict),
                Tiler::Peer(peer, link) => {
                    let (keys, call) = (&self.registry.config.keys, &self.admission.key.call);
                    let lacks_standby = self.asks_for_standby() && !self.standby.is_warm();
                    notices.review(&self.closer, &self.log, lacks_standby, peer, keys, call);
                    self.look_at_peer(peer, link, reason.clone(), verdict).await
                }
            };
            if let Some(parting) = parting {
                if let Tiler::Peer(peer, _) = tiler {
                    let (keys, call) = (&self.registry.config.keys, &self.admission.key.call);
                    tell_fault(&self.closer, peer, keys, call);
                }
                return parting;
            }
            tokio::select! {
                () = sleep(if self.standby.is_warm() { BEAT / 2 } else { LOOK_EVERY }) => {}
                _ = closer.closed(), if reason.is_none() => {}
            }
        }
    }

    fn look_at_own(
        &self,
        loan: &mut Option<Loan>,
        reason: Option<String>,
        verdict: Verdict,
    ) -> Option<Parting> {
        if let Some(loan) = loan.take_if(|_| verdict == Verdict::Accepted || reason.is_some()) {
            loan.keep();
            self.log.end_reservation();
        }
        // A drain then goes by the call's own state.
        let is_lent_out = (loan.is_none() && self.log.has_loans()) || self.log.has_backlog();
        self.registry.set_route_busy(&self.closer, is_lent_out || reason.is_some());
        reason.map(Parting::Final)
    }

    async fn look_at_peer(
        &mut self,
        peer: &Peer,
        link: &Link,
        reason: Option<String>,
        verdict: Verdict,
    ) -> Option<Parting> {
        let config = &self.registry.config;
        // The tiler was shown a renewed key, so only this ingest knows when the camera's own is revoked.
        if !self.admission.holds(&*config.keys, &config.terms) {
            self.closer.close(connection::WITHDRAWN);
        }
        match reason?.as_str() {
            link::LOST if verdict == Verdict::Accepted => Some(Parting::Moved),
            link::LOST => Some(Parting::Passed(Declined::Unanswered)),
            DRAINING if link.task.is_finished() || self.log.has_ended() => Some(Parting::Moved),
            DRAINING => {
                link.loan.end_here().then_some(())?;
                self.hold = link::hold(peer, &config.keys, &self.admission.key.call).await;
                Some(Parting::Moved)
            }
            reason if link.tiler.trouble().is_some() => Some(Parting::Failed(reason.into())),
            // What the camera sends until it has noticed is still passed on.
            reason => Some(Parting::Final(reason.into())),
        }
    }
}

/// How many of the roomiest peers a stream is offered to, given what is known of the tiler that has `left` it. That
/// tiler's other calls seek at the same moment, and each may fill one of them.
fn peers_tried<'a>(left: impl Iterator<Item = &'a Peer>) -> usize {
    PEERS_TRIED + left.map(|it| it.calls.len().saturating_sub(1)).max().unwrap_or(0)
}

impl Tiler {
    fn closer(&self) -> &Closer {
        match self {
            Self::Own(closer, _) => closer,
            Self::Peer(_, link) => &link.tiler,
        }
    }

    /// None for this ingest.
    fn address(&self) -> Option<SocketAddr> {
        match self {
            Self::Own(..) => None,
            Self::Peer(peer, _) => Some(peer.address),
        }
    }

    /// Takes the stream back from one that has failed, so that another can go on.
    fn take_back(&self) -> Parting {
        if let Self::Peer(_, link) = self {
            link.hang_up();
        }
        let has_had_it = self.closer().verdict() == Verdict::Accepted;
        if has_had_it { Parting::Moved } else { Parting::Passed(Declined::Refused) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing;

    #[tokio::test]
    async fn the_calls_of_one_tiler_are_offered_enough_peers_for_one_each() {
        let (registry, key) = testing::registry();
        let peer = |port: u16, calls: usize| Peer {
            address: ([127, 0, 0, 1], port).into(),
            pin: String::new(),
            free_cores: 1.0,
            calls: (0..calls).map(|it| format!("call{it}").parse().unwrap()).collect(),
        };
        registry.set_peers((1..10).map(|port| peer(port, 0)).collect());
        let log = StreamLog::in_memory(Default::default());
        let route = Route {
            admission: registry.check_key(&key).unwrap(),
            protocol: Protocol::Rtmp,
            address: ([127, 0, 0, 1], 0).into(),
            closer: connection::pipe().0.closer.clone(),
            offer: Fit::Any.into(),
            may_move: true,
            hold: None,
            is_untiled: Arc::default(),
            standby: Standby::new(registry.clone(), log.clone()),
            registry,
            log,
        };
        let at_full_width = |left| {
            let choices = route.choices(Fit::Any, left);
            choices.iter().filter(|(peer, fit)| peer.is_some() && *fit == Fit::Full).count()
        };
        assert_eq!([None, Some(peer(10, 1)), Some(peer(10, 5))].map(at_full_width), [3, 3, 7]);
    }
}
