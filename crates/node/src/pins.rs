//! Keeps the pins of a client that runs for long up to date, even while it has no call.
//!
//! A relay on a new disk has a new certificate, which a client learns only from a relay that it already
//! believes. It must therefore ask before the last of those has been replaced too.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use panorelay_proto::access::Right;
use panorelay_proto::member::Member;

use crate::keys::Keys;
use crate::recording::find_members;
use crate::socket::entries::Entries;
use crate::tls::Trust;
use crate::vital;

/// Less than it takes to replace a relay's disk, and for its recordings to be safe again.
const ASK_EVERY: Duration = Duration::from_secs(2);
/// How many other members are asked besides the entries, which may all have new certificates.
const OTHERS: usize = 2;
/// Longer than any wall clock is behind.
const TOKEN_LIFE: Duration = Duration::from_secs(100 * 365 * 86_400);

/// Asks for the members. Their clocks are not known yet, so its token hardly expires. It is for a call that
/// does not exist, and so opens nothing else.
pub fn members(entries: Vec<SocketAddr>, keys: &Keys, trust: Trust) -> io::Result<Vec<Member>> {
    let call = format!("members-{:016x}", fastrand::u64(..)).parse().expect("it is a valid name");
    let token = keys.issue(Some(&call), &[Right::Read], TOKEN_LIFE);
    find_members(entries, (call, token), trust)
}

/// Replaces a list of `members` with the present one, if the `entries` or some of those members answer.
pub(crate) fn refresh(
    members: &mut Vec<Member>,
    entries: &[SocketAddr],
    keys: &Keys,
    trust: &Trust,
) {
    let others = members.iter().filter(|it| !it.draining && !it.ports.is_empty());
    let others = others.map(|it| it.endpoint(0).address).filter(|it| !entries.contains(it));
    let asked = [entries, &fastrand::choose_multiple(others, OTHERS)].concat();
    match self::members(asked, keys, trust.clone()) {
        Ok(found) if !found.is_empty() => *members = found,
        // Calls report relays that are out of reach.
        _ => {}
    }
}

/// Has `trust` learn the members' certificates for ever, on a thread of its own.
pub fn follow(entries: Entries, keys: Arc<Keys>, trust: Trust) -> io::Result<()> {
    vital::thread("pins", move || {
        let mut members = Vec::<Member>::new();
        loop {
            let entries = entries.addresses();
            refresh(&mut members, &entries, &keys, &trust);
            thread::sleep(ASK_EVERY);
        }
    })?;
    Ok(())
}
