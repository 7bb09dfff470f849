//! Answers a conclusion whose cookie is good. `srt-protocol` reads and writes it: it panics at some, and
//! so ends only their sender's task.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use panorelay_node::clock;
use panorelay_proto::call::CallName;
use parking_lot::Mutex;
use srt_protocol::packet::{
    ControlPacket, ControlTypes, CoreRejectReason, HandshakeControlInfo, HandshakeVsInfo, HsV5Info,
    KeyingMaterialMessage, Packet, RejectReason, ServerRejectReason, ShakeType, SocketId,
    SrtControlPacket,
};
use srt_protocol::protocol::pending_connection::listen::Listen;
use srt_protocol::protocol::pending_connection::{AccessControlResponse, ConnectionResult};
use srt_protocol::settings::ConnInitSettings;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::encryption::Decryptor;
use super::receiver::Receiver;
use super::{cookies, wire};
use crate::StreamKey;
use crate::connection::Writer;
use crate::key::NEW_KEY_LAG;
use crate::params::params;
use crate::pool::route::{self, COPIED, Claim};
use crate::registry::{Protocol, Refusal, Registry};

/// How many encrypted handshakes are remembered. SRT has no challenge, so one that was overheard could
/// be sent again, and would put its camera out.
const REMEMBERED_SALTS: usize = 16_384;
/// How long a camera waits to hear whether another ingest has seen its handshake. Callers give up after 3 s.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(1);

/// Tells the cluster of the salt in a call's handshake, and answers whether that is new.
pub type ClaimHandshake = Box<dyn Fn(CallName, Vec<u8>) -> Claim + Send + Sync>;

/// An admitted camera's connection.
pub struct Admitted {
    pub receiver: Receiver,
    pub decryptor: Option<Decryptor>,
    pub writer: Writer,
    /// Tells the call's status what is wrong with the connection.
    pub report: Box<dyn Fn(&str) + Send>,
}

/// What the handshakes of one listener share.
pub struct Handshakes {
    registry: Arc<Registry>,
    salts: Mutex<VecDeque<Vec<u8>>>,
    pub claim: OnceLock<ClaimHandshake>,
}

impl Handshakes {
    pub fn new(registry: Arc<Registry>) -> Self {
        Self { registry, salts: Mutex::default(), claim: OnceLock::new() }
    }

    /// The answer for a caller whose socket ID at this end is `id`, and the connection unless it is refused.
    pub fn conclude(
        &self,
        address: SocketAddr,
        id: u32,
        mut conclusion: Bytes,
    ) -> Option<(Vec<u8>, Option<Admitted>)> {
        let (now, cookie) = (Instant::now(), wire::word(&conclusion, cookies::COOKIE)?);
        let mut conclusion = Packet::parse(&mut conclusion, address.is_ipv6()).ok()?;
        // The library wants the passphrase first, and panics unless both ends chose the same size of key.
        let material = extensions(&mut conclusion).and_then(|it| match it.ext_km.take()? {
            SrtControlPacket::KeyRefreshRequest(material) => Some(material),
            _ => None,
        });
        let (recv_latency, local_sockid) = (clock::duration(params().srt_latency), SocketId(id));
        let settings = ConnInitSettings { recv_latency, local_sockid, ..Default::default() };
        let mut listen = Listen::new(settings, true);

        // The library must see an induction first, and then its own cookie, which anyone can guess.
        let mut induction = conclusion.clone();
        handshake(&mut induction)?.shake_type = ShakeType::Induction;
        let ConnectionResult::SendPacket((mut answer, _)) =
            listen.handle_packet(now, Ok((induction, address)))
        else {
            return None;
        };
        handshake(&mut conclusion)?.syn_cookie = handshake(&mut answer)?.syn_cookie;
        let ConnectionResult::RequestAccess(request) =
            listen.handle_packet(now, Ok((conclusion, address)))
        else {
            return None;
        };

        let caller = request.remote_socket_id.0;
        let stream_id = request.stream_id.map(|id| id.to_string()).unwrap_or_default();
        let credentials = match &material {
            None => {
                Handle::current().block_on(self.registry.await_key(&stream_id));
                Ok((stream_id, None, None))
            }
            Some(material) => {
                let unlock = || self.unlock(&stream_id, material, caller);
                let later = |_| {
                    std::thread::sleep(NEW_KEY_LAG);
                    unlock()
                };
                unlock().or_else(later).map_err(|why| {
                    self.registry.refuse(&stream_id, Protocol::Srt, address, Refusal::Key(why));
                    CoreRejectReason::BadSecret.into()
                })
            }
        };
        let admitted = credentials.and_then(|(key, decryptor, claim)| {
            let writer = route::admit_claiming(&self.registry, &key, Protocol::Srt, address, claim)
                .map_err(reject_reason)?;
            Ok((writer, decryptor, self.reporter(&key)))
        });
        let response = match admitted {
            Ok(_) => AccessControlResponse::Accepted(None),
            Err(reason) => AccessControlResponse::Rejected(reason),
        };
        let (mut answer, admitted) = match listen.handle_access_control_response(now, response) {
            ConnectionResult::Reject(Some((answer, _)), _) => (answer, None),
            ConnectionResult::Connected(Some((mut answer, _)), connection) => {
                let ((writer, decryptor, report), settings) = (admitted.ok()?, connection.settings);
                let (first, latency) = (settings.init_seq_num, settings.recv_tsbpd_latency);
                let receiver = Receiver::new(now, caller, first, latency);
                extensions(&mut answer)?.ext_km =
                    material.map(SrtControlPacket::KeyRefreshResponse);
                (answer, Some(Admitted { receiver, decryptor, writer, report }))
            }
            _ => return None,
        };
        handshake(&mut answer)?.syn_cookie = cookie as i32;
        let mut bytes = Vec::new();
        answer.serialize(&mut bytes);
        Some((bytes, admitted))
    }

    fn reporter(&self, key: &str) -> Box<dyn Fn(&str) + Send> {
        let registry = self.registry.clone();
        let call = registry.check_key(key).ok().map(|it| it.key.call);
        Box::new(move |problem| {
            call.iter().for_each(|call| registry.note_dropped(call, 0, problem))
        })
    }

    /// The stream key that a caller has shown to know, by encrypting with it, and its claim if that is still
    /// unanswered. The error is for the log.
    fn unlock(
        &self,
        stream_id: &str,
        material: &KeyingMaterialMessage,
        caller: u32,
    ) -> Result<(String, Option<Decryptor>, Option<Claim>), &'static str> {
        let config = &self.registry.config;
        let keys = StreamKey::completions(stream_id, &*config.keys, &config.terms);
        if keys.is_empty() {
            return Err("the stream ID is not the start of a stream key, such as site-7k3m");
        }
        let unlocked = keys.into_iter().find_map(|key| {
            let passphrases = [StreamKey::split(&key).1, &key];
            let decryptor =
                passphrases.iter().find_map(|it| Decryptor::new(it, material, caller))?;
            Some((key, Some(decryptor)))
        });
        let (key, decryptor) = unlocked
            .ok_or("the passphrase is wrong: it is the last three groups of the stream key")?;
        // Only these bytes go into the key that unwraps the others, so a copy could change the rest.
        let salt = &material.salt[material.salt.len().saturating_sub(8)..];
        if !self.is_new_here(salt) {
            return Err(COPIED);
        }
        let claim = self.claim_elsewhere(&key, salt)?;
        Ok((key, decryptor, claim))
    }

    fn is_new_here(&self, salt: &[u8]) -> bool {
        let mut salts = self.salts.lock();
        let is_new = salts.iter().all(|it| it != salt);
        if is_new {
            salts.push_front(salt.into());
            salts.truncate(REMEMBERED_SALTS);
        }
        is_new
    }

    /// Fails if the cluster has seen the handshake. Returns the claim if nobody has answered in time.
    fn claim_elsewhere(&self, key: &str, salt: &[u8]) -> Result<Option<Claim>, &'static str> {
        let (Some(claim), Ok(admission)) = (self.claim.get(), self.registry.check_key(key)) else {
            return Ok(None);
        };
        let mut claim = claim(admission.key.call, salt.into());
        match Handle::current().block_on(timeout(CLAIM_TIMEOUT, &mut claim)) {
            Ok(true) => Ok(None),
            Ok(false) => Err(COPIED),
            Err(_) => Ok(Some(claim)),
        }
    }
}

fn handshake(packet: &mut Packet) -> Option<&mut HandshakeControlInfo> {
    match packet {
        Packet::Control(ControlPacket { control_type: ControlTypes::Handshake(it), .. }) => {
            Some(it)
        }
        _ => None,
    }
}

fn extensions(packet: &mut Packet) -> Option<&mut HsV5Info> {
    match &mut handshake(packet)?.info {
        HandshakeVsInfo::V5(info) => Some(info),
        HandshakeVsInfo::V4(_) => None,
    }
}

fn reject_reason(refusal: Refusal) -> RejectReason {
    RejectReason::Server(match refusal {
        Refusal::Key(_) => ServerRejectReason::Unauthorized,
        Refusal::Draining => ServerRejectReason::Down,
        Refusal::Busy | Refusal::Stale => ServerRejectReason::Overload,
    })
}
