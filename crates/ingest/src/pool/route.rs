//! Takes one connection of a camera to one tiler after another.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use panorelay_proto::access::Authority;

use super::link;
use super::tail::Tail;
use crate::connection::{self, Closer, DRAINING, Fit, NO_ROOM, Offer, REPLACED, Reader, Writer};
use crate::key::Admission;
use crate::peers::Peer;
use crate::registry::{Protocol, Refusal, Registry};

/// How many of the peers with the most room are offered a stream.
const PEERS_TRIED: usize = 3;
/// How long a stream whose last keyframe is no longer kept may take to bring the next.
const KEYFRAME_WAIT: Duration = Duration::from_secs(60);

/// Admits a camera that shows a stream key.
pub fn admit(
    registry: &Arc<Registry>,
    key: &str,
    protocol: Protocol,
    address: SocketAddr,
) -> Result<Writer, Refusal> {
    let peers = registry.peers();
    let has_choice = |admission: &Admission| {
        !registry.is_draining() && peers.iter().any(|peer| peer.may_take(&admission.key.call))
    };
    let Some(admission) = registry.check_key(key).ok().filter(has_choice) else {
        let writer = registry.admit(key, protocol, address, Fit::Narrowed.into());
        return writer.inspect_err(|&refusal| registry.refuse(protocol, address, refusal));
    };
    let (writer, camera) = connection::pipe();
    let (closer, tail) = (writer.closer.clone(), Tail::new(protocol.container()));
    registry.add_route(admission.key.call.clone(), closer.clone());
    let registry = registry.clone();
    tokio::spawn(
        Route { registry, admission, protocol, address, camera, closer, tail, hold: None }.run(),
    );
    Ok(writer)
}

struct Route {
    registry: Arc<Registry>,
    admission: Admission,
    protocol: Protocol,
    /// The camera's address, its stream, and what cuts it off.
    address: SocketAddr,
    camera: Reader,
    closer: Closer,
    tail: Tail,
    /// The draining tiler that has let the stream go, until another has accepted it.
    hold: Option<link::Hold>,
}

/// A tiler to try: a peer, or else this ingest.
type Choice = (Option<Peer>, Fit);

/// How a tiler has let go of the stream.
struct Parting {
    reason: String,
    /// The offset up to which it has the stream. None if it never accepted it.
    taken: Option<u64>,
}

impl Route {
    async fn run(mut self) {
        let reason = self.visit_tilers().await;
        self.closer.close(&reason);
        self.registry.remove_route(&self.closer);
    }

    /// Returns what the camera is told in the end.
    async fn visit_tilers(&mut self) -> String {
        let (mut offers, mut taken) = (self.offers(Fit::Narrowed, None), None);
        let (mut moved_ms, mut misdated_take) = (None, None);
        loop {
            let mut lacks_cut_since = None;
            // The old stream of a camera that has since connected anew must not take the call over.
            while taken == Some(self.tail.end) || self.tail.cut_from(0).is_none() {
                if self.tail.is_over {
                    return "the stream has ended".into();
                }
                if self.tail.cut_from(0).is_none() {
                    let why = "its tiler has gone, and the stream has had no keyframe for too long";
                    let since = lacks_cut_since.get_or_insert_with(|| {
                        self.registry.note_dropped(&self.admission.key.call, 0, why);
                        Instant::now()
                    });
                    if !self.tail.expects_cuts() || since.elapsed() > KEYFRAME_WAIT {
                        return why.into();
                    }
                }
                self.tail.trim(0, self.tail.settled());
                self.read().await;
            }
            let (config, was_tiled) = (&self.registry.config, taken.is_some());
            if self.registry.is_route_ended(&self.closer) {
                // The camera was accepted, so what it has sent is recorded even if no tiler has had any.
                return self.give_up(true, connection::ENDED.into()).await;
            }
            let Some(key) = self.admission.renew(&*config.keys, &config.terms) else {
                return self.give_up(was_tiled, connection::WITHDRAWN.into()).await;
            };
            let Some((peer, fit)) = offers.pop_front() else {
                self.registry.refuse(self.protocol, self.address, Refusal::Busy);
                self.registry
                    .note_outcome(&self.admission.key.call, Some(Refusal::Busy.to_string()));
                return self.give_up(was_tiled, Refusal::Busy.to_string()).await;
            };
            let offer =
                Offer { fit, moved_ms, misdated_take, provenance: Some(self.tail.provenance()) };
            let writer = match &peer {
                Some(peer) => link::open(peer, &config.keys, &key, self.protocol, offer).await.ok(),
                None if !self.registry.has_room_for(&self.admission.key.call) => None,
                None => self.registry.admit(&key, self.protocol, self.address, offer).ok(),
            };
            let Some(writer) = writer else { continue };
            let tiler = writer.closer.clone();
            let parting = self.feed(writer, peer.as_ref()).await;
            self.tail.deleted_s = tiler.deleted_s().or(self.tail.deleted_s);
            // After a pause of this process. Another tiler records the rest, which is too old to go live.
            let has_rest =
                parting.taken.is_some_and(|it| it < self.tail.end) && self.admission.records();
            let may_move = [NO_ROOM, link::LOST].contains(&&*parting.reason)
                || (parting.reason == REPLACED && has_rest && parting.taken != taken)
                || (peer.is_some() && parting.reason == DRAINING);
            if !may_move {
                return parting.reason;
            }
            if parting.taken.is_some() {
                tracing::info!(call = %self.admission.key.call, why = parting.reason, "moving a camera to another tiler");
                (offers, taken) = (self.offers(Fit::Any, peer), parting.taken);
                moved_ms = Some(link::lost_ms(&tiler));
                let is_live = parting.reason != REPLACED;
                misdated_take = misdated_take.max(tiler.misdated_take()).filter(|_| is_live);
            }
        }
    }

    /// First all who might tile it at full width, this ingest before the others. Then the same by their room,
    /// with a `looser` fit. The tiler that has just `left` it comes last.
    fn offers(&self, looser: Fit, left: Option<Peer>) -> VecDeque<Choice> {
        let (call, own_cores) = (&self.admission.key.call, self.registry.status().free_cores());
        let room = |tiler: &Option<Peer>| match tiler {
            Some(peer) if peer.calls.contains(call) => f64::MAX,
            None if self.registry.is_running(call) => f64::MAX,
            _ => tiler.as_ref().map_or(own_cores, |peer| peer.free_cores),
        };
        let peers = self.registry.peers().into_iter().filter(|peer| peer.may_take(call));
        let (mut last, peers): (Vec<_>, Vec<_>) =
            peers.partition(|peer| left.as_ref().is_some_and(|it| it.address == peer.address));
        let last = last.pop().or(left.filter(|_| self.hold.is_some()));
        let mut tilers = Vec::from_iter(peers.into_iter().map(Some));
        tilers.sort_by(|a, b| room(b).total_cmp(&room(a)));
        tilers.truncate(PEERS_TRIED);
        tilers.insert(0, None);
        let mut offers = VecDeque::from_iter(tilers.iter().map(|it| (it.clone(), Fit::Full)));
        tilers.sort_by(|a, b| room(b).total_cmp(&room(a)));
        offers.extend(tilers.into_iter().chain(last.into_iter().map(Some)).map(|it| (it, looser)));
        offers
    }

    /// Gives a tiler the stream from the oldest cut on, until it lets go. A peer that drains gets all up to
    /// the next keyframe, so that every picture is tiled once.
    async fn feed(&mut self, writer: Writer, peer: Option<&Peer>) -> Parting {
        let (tiler, start) =
            (writer.closer.clone(), self.tail.cut_from(0).cloned().unwrap_or_default());
        let (mut sent, preface_len) = (start.offset, start.preface.len() as u64);
        let taken = || Some(start.offset + tiler.taken_bytes()?.saturating_sub(preface_len));
        let mut last_byte = None;
        writer.write(start.preface.into()).await;
        loop {
            // The tiler was shown a renewed key, so only this ingest knows when the camera's own is revoked.
            if !self.admission.holds(&*self.registry.config.keys, &self.registry.config.terms) {
                self.closer.close(connection::WITHDRAWN);
            }
            let reason = tiler.reason();
            let is_moving = peer.is_some() && reason.as_deref() == Some(DRAINING);
            let next_cut = self.tail.cut_from(sent).filter(|_| is_moving).cloned();
            let end = if is_moving { self.tail.settled() } else { self.tail.end };
            let end = next_cut.as_ref().map_or(end, |cut| cut.offset);
            while let Some(bytes) = self.tail.piece(sent, end) {
                sent += bytes.len() as u64;
                writer.write(bytes).await;
            }
            self.tail.trim(taken().unwrap_or(0), sent);
            self.hold.take_if(|_| taken().is_some());
            if let Some((cut, peer)) = next_cut.zip(peer) {
                self.hold =
                    link::hold(peer, &self.registry.config.keys, &self.admission.key.call).await;
                last_byte = Some(sent + cut.postscript.len() as u64);
                writer.write(cut.postscript.into()).await;
                break;
            }
            match reason.as_deref() {
                _ if self.tail.is_over => break,
                Some(NO_ROOM | link::LOST) => break,
                // What the camera sends until it has noticed is still passed on.
                Some(reason) if !is_moving => self.closer.close(reason),
                _ => {}
            }
            tokio::select! {
                () = self.read() => {}
                _ = tiler.closed(), if reason.is_none() => {}
            }
        }
        let reason = if peer.is_some() {
            writer.finish().await
        } else {
            drop(writer);
            tiler.closed().await
        };
        if last_byte.is_some() && taken() == last_byte {
            self.tail.skip_to(sent);
        }
        let taken = taken().map(|it| it.min(sent));
        self.tail.trim(taken.unwrap_or(0), sent);
        Parting { reason, taken }
    }

    async fn read(&mut self) {
        match self.camera.next().await {
            Some(bytes) => self.tail.push(bytes),
            None => self.tail.is_over = true,
        }
    }

    /// Cuts the camera off for a reason, which it returns. The rest of a stream that `was_tiled` is recorded from
    /// this ingest's own spool.
    async fn give_up(&mut self, was_tiled: bool, reason: String) -> String {
        self.closer.close(&reason);
        let call = self.admission.key.call.clone();
        if !was_tiled || !self.admission.records() || self.registry.config.keys.is_deleted(&call) {
            return reason;
        }
        let offer = Offer { provenance: Some(self.tail.provenance()), ..Fit::Any.into() };
        let (writer, rest) =
            connection::pair(self.protocol.container(), self.admission.clone(), offer);
        if self.registry.spool_unplayed(rest) {
            writer.closer.close(&reason);
            self.feed(writer, None).await;
        } else {
            let why = "its tiler has gone, and no other takes it: the end of its stream is lost";
            self.registry.note_dropped(&call, 0, why);
        }
        reason
    }
}
