//! Finds the members that were given another catalog. What they save is missing from this relay's listings.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use panorelay_proto::member::{Member, RelayId};
use tokio::sync::oneshot;

use super::cluster::ask;
use super::control::Control;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Relays with one catalog show different epochs only for the moment at which a rebuild begins.
const SURE_AFTER: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 3;

/// Runs for as long as the relay. It asks only the members that its own catalog does not show as running,
/// which are usually none. One stays known for what it is until it runs there, or is no longer a member.
pub async fn watch(relay: Weak<Control>) -> Option<()> {
    // For each suspect, its epoch and this relay's, and when those were first seen to differ.
    let mut suspects = BTreeMap::<RelayId, ([u64; 2], Instant)>::new();
    let mut known = BTreeSet::new();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let relay = relay.upgrade()?;
        let Some((own, absent)) = relay.absent_members().await else { continue };
        let (before, client) = (known.clone(), relay.peer_client());
        suspects.retain(|id, _| absent.iter().any(|member| member.id == *id));
        let asked = fastrand::choose_multiple(absent, ASKED_AT_ONCE);
        let answers = join_all(asked.iter().map(|member| ask(&client, member))).await;
        for (&Member { id, .. }, answer) in asked.iter().zip(answers) {
            let status = answer.ok().filter(|status| status.member.id == id);
            let Some(its) = status.and_then(|it| it.recorder.catalog?.epoch) else { continue };
            let earlier = suspects.remove(&id).filter(|(epochs, _)| *epochs == [its, own]);
            if its != own {
                let since = earlier.map_or_else(Instant::now, |(_, since)| since);
                suspects.insert(id, ([its, own], since));
                known.extend((since.elapsed() >= SURE_AFTER).then_some(id));
            }
        }
        known.retain(|id| suspects.contains_key(id));
        if known != before {
            for relay in known.difference(&before) {
                tracing::error!(%relay, "a member uses another catalog, so reads fail");
            }
            let first = known.first().copied();
            relay.recorder.act(move |_, recorder, _| recorder.set_other_catalog(first)).ok();
        }
    }
}

impl Control {
    /// The epoch of its catalog, if that answers, and the members that are not running by it.
    async fn absent_members(&self) -> Option<(u64, Vec<Member>)> {
        let (answer, answered) = oneshot::channel();
        self.recorder.act(|_, recorder, _| drop(answer.send(recorder.catalog_users()))).ok()?;
        let (epoch, users) = answered.await.ok()??;
        let is_absent = |member: &&Member| !users.contains(&member.id) && !member.is_gone();
        Some((epoch, self.members().iter().filter(is_absent).cloned().collect()))
    }
}
