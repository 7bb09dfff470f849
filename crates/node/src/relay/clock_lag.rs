//! Finds how far this relay's wall clock is behind the others', which judge the tokens that it shows them.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::{Duration, SystemTime};

use panorelay_proto::member::RelayId;

use super::control::Control;

const ASK_EVERY: Duration = Duration::from_secs(2);

/// Runs for as long as the relay, and asks one member at a time.
pub async fn watch(relay: Weak<Control>) -> Option<()> {
    let mut leads = BTreeMap::<RelayId, Duration>::new();
    loop {
        tokio::time::sleep(ASK_EVERY).await;
        let relay = relay.upgrade()?;
        let (keys, client) = (relay.keys.clone(), relay.peer_client());
        let (this, members) = (relay.member().id, relay.members());
        drop(relay);
        let others = Vec::from_iter(members.iter().filter(|it| it.id != this && !it.is_gone()));
        leads.retain(|id, _| others.iter().any(|member| member.id == *id));
        let Some(keys) = keys else { continue };
        if let Some(member) = fastrand::choice(others)
            && let Some(web) = &member.web
            && let Ok(date) = client.date((member.host, web.http_port).into()).await
        {
            leads.insert(member.id, date.duration_since(SystemTime::now()).unwrap_or_default());
        }
        keys.set_clock_lag(leads.values().copied().max().unwrap_or_default());
    }
}
