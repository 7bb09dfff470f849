//! Finds how far a node's wall clock is behind the relays'. They judge the tokens that it shows them, and it
//! must not take those that have expired by most of their clocks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use panorelay_proto::access::Right;
use panorelay_proto::member::{Member, RelayId};

use crate::http::Client;
use crate::keys::Keys;
use crate::tls::Trust;

const ASK_EVERY: Duration = Duration::from_secs(2);
/// An older reading has no vote, since that clock may have been set back.
const VOTE_LIFE: Duration = Duration::from_secs(30);
/// In a large cluster, the majority is one of at least this many other clocks and the node's own.
const MIN_VOTERS: usize = 4;

/// Asks one of the `others` at a time, for as long as there is a list of them.
pub async fn watch(
    keys: Arc<Keys>,
    trust: Trust,
    others: impl Fn() -> Option<Vec<Member>>,
) -> Option<()> {
    let mut readings = Readings::default();
    loop {
        tokio::time::sleep(ASK_EVERY).await;
        let mut others = others()?;
        others.retain(|it| !it.is_gone());
        readings.ask_one(&others, &keys, &trust).await;
    }
}

/// When each relay was last asked, and its last answer with the time of that.
#[derive(Default)]
struct Readings(BTreeMap<RelayId, (Instant, Option<(SystemTime, Instant)>)>);

impl Readings {
    /// Asks the relay whose turn it is, and tells the `keys` how the clocks now stand.
    async fn ask_one(&mut self, others: &[Member], keys: &Keys, trust: &Trust) {
        self.0.retain(|id, _| others.iter().any(|member| member.id == *id));
        let turn = |it: &&Member| (self.0.get(&it.id).map(|it| it.0), fastrand::u32(..));
        if let Some(member) = others.iter().min_by_key(turn) {
            let (asked_at, answer) = self.0.entry(member.id).or_insert((Instant::now(), None));
            *asked_at = Instant::now();
            let client = Client::of_node(keys, Right::Monitor, trust.clone(), ASK_EVERY);
            if let Some(web) = &member.web
                && let Ok(date) = client.date((member.host, web.http_port).into()).await
            {
                *answer = Some((date, Instant::now()));
            }
        }
        let answers = self.0.values().filter_map(|it| it.1);
        let latest = answers.clone().map(|(date, at)| date + at.elapsed()).max();
        keys.set_clock_lag(
            latest.and_then(|it| it.duration_since(SystemTime::now()).ok()).unwrap_or_default(),
        );
        let votes = answers.filter(|(_, at)| at.elapsed() < VOTE_LIFE);
        let mut votes = Vec::from_iter(votes.map(|(date, at)| date + at.elapsed()));
        votes.sort_unstable();
        let voters = votes.len().max(others.len().min(MIN_VOTERS)) + 1;
        keys.set_majority_time(votes.into_iter().nth_back(voters / 2));
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use panorelay_proto::access::Authority;
    use panorelay_proto::member::Web;

    use super::*;
    use crate::http::{self, Room, Routers};
    use crate::tls::Identity;

    const HOUR: Duration = Duration::from_secs(3600);

    async fn relay_ahead_by(id: usize, hours: u32) -> Member {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let date =
            async move || [("date", httpdate::fmt_http_date(SystemTime::now() + HOUR * hours))];
        let routers = Routers { private: Router::new().fallback(date), exposed: Router::new() };
        tokio::spawn(http::serve(listener, Identity::self_signed(), routers, Room::new(8), HOUR));
        let web = Some(Web {
            name: None,
            certificate_hash: None,
            public_key: None,
            http_port: address.port(),
        });
        Member { web, ..Member::new(RelayId(id as u32), address.ip(), vec![1], Default::default()) }
    }

    #[tokio::test]
    async fn a_node_dates_its_tokens_by_the_latest_clock_and_judges_others_by_the_majority() {
        for (leads, is_outvoted) in [
            (&[1, 1][..], true),
            (&[1, 0], false),
            (&[1], false),
            (&[0, 1, 1], false),
            (&[1, 0, 1, 1], true),
        ] {
            let key = Keys::generate();
            let [keys, ahead] = [(); 2].map(|()| Keys::parse(&key).unwrap());
            ahead.set_majority_time(Some(SystemTime::now() + HOUR));
            let issue = || keys.issue(None, &[Right::Watch], HOUR / 2);
            let (old, mut others, mut readings) = (issue(), Vec::new(), Readings::default());
            assert!(ahead.verify(&old, None, Right::Watch).is_err());
            for (id, &hours) in leads.iter().enumerate() {
                others.push(relay_ahead_by(id, hours).await);
            }
            while readings.0.values().filter_map(|it| it.1).count() < others.len() {
                readings.ask_one(&others, &keys, &Trust::loopback()).await;
            }
            assert_eq!(ahead.verify(&issue(), None, Right::Watch), Ok(()));
            let verdict = keys.check(&old, &"hall".parse().unwrap(), Right::Watch);
            assert_eq!(verdict.is_err(), is_outvoted, "{leads:?}");
        }
    }
}
