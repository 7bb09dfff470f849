//! Keeps the [wall clock](WALL_CLOCK) of this process at the cluster's median, by asking relays for their
//! machines' clocks.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use axum::http::Uri;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use panorelay_proto::member::Member;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wall_clock::{agree, median_bounds};
use panorelay_transport::wall_clock::{WALL_CLOCK, machine_date, machine_setting, since_boot};
use tokio::time::{Instant, sleep};

use crate::http::Client;
use crate::keys::Keys;
use crate::socket::entries::Entries;
use crate::tls::Trust;
use crate::{pins, vital};

/// Where a relay tells its machine's clock, in microseconds since 1970. It needs no token, which could have
/// expired by that clock.
pub(crate) const PATH: &str = "/clock";
/// Asks for the cluster's date too, which then follows on a second line if most clocks have agreed on it.
const QUERY: &str = "agreed";
/// In a larger cluster so many other machines are drawn for each poll. Four wrong clocks could outvote the rest.
const MAX_ASKED: usize = 6;
/// A clock is read halfway through its request, so it is misread by at most half of this.
const TIMEOUT: Duration = Duration::from_secs(1);
/// The pauses between polls while most clocks agree with this machine's, and otherwise.
const CALM_PAUSE: Duration = Duration::from_secs(10);
const DOUBTFUL_PAUSE: Duration = Duration::from_secs(1);
/// How soon a step of this machine's clock is noticed, and ends a pause.
const STEP_CHECK: Duration = Duration::from_millis(100);
/// How long an ingest waits for its first poll. It must take cameras even while no relay answers.
const FIRST_POLL: Duration = Duration::from_secs(3);
/// The latest date that is believed, in the year 2540.
const MAX_DATE: TimeDelta = TimeDelta(18_000_000_000_000_000);

/// What a poll has shown of this machine's clock.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    /// Too few other clocks have answered.
    Unknown,
    Right,
    Wrong,
    /// The clocks differ, and no majority says which is right.
    Undecided,
}

/// One node's polls.
pub(crate) struct ClockPoll {
    host: IpAddr,
    client: Client,
    finding: Finding,
    /// The setting of this machine's clock at the last poll.
    own: TimeDelta,
}

impl ClockPoll {
    pub fn new(host: IpAddr, trust: Trust) -> Self {
        let client = Client { trust: trust.at_any_date(), token: String::new(), timeout: TIMEOUT };
        Self { host, client, finding: Finding::Unknown, own: machine_setting() }
    }

    /// Asks some of the `others`, and sets the wall clock.
    pub async fn poll(&mut self, others: &[Member]) {
        self.own = machine_setting();
        let voters = voters(self.host, others);
        if voters.is_empty() {
            // Relays that have left the list may only be cut off, so the date that they gave stands.
            if others.iter().all(|it| !it.is_gone()) {
                WALL_CLOCK.set(None);
            }
            return;
        }
        let mut answers = FuturesUnordered::from_iter(voters.iter().map(|it| self.read(it)));
        let (mut readings, mut told) = (vec![None; voters.len()], None);
        for index in 0..readings.len() {
            let (reading, agreed) = answers.next().await.flatten().unzip();
            (readings[index], told) = (reading, told.or(agreed.flatten()));
            // No later answer could change that.
            if finding(self.own, &readings) == Finding::Right {
                break;
            }
        }
        drop(answers);
        WALL_CLOCK.set(Some(WALL_CLOCK.estimate().revised(self.own, &readings).or_told(told)));
        self.report(finding(self.own, &readings));
    }

    /// Waits until the next poll is due.
    pub async fn pause(&self) {
        let length = if self.finding == Finding::Right { CALM_PAUSE } else { DOUBTFUL_PAUSE };
        let until = Instant::now() + length;
        while Instant::now() < until && agree(machine_setting(), self.own) {
            sleep(STEP_CHECK).await;
        }
    }

    /// The setting of a relay's machine's clock, and the one that it goes by if most clocks have agreed on that.
    async fn read(&self, relay: &Member) -> Option<(TimeDelta, Option<TimeDelta>)> {
        let address = SocketAddr::new(relay.host, relay.web.as_ref()?.http_port);
        let asked = since_boot();
        let answer = self.client.get(address, &format!("{PATH}?{QUERY}")).await.ok()?;
        let halfway = asked + (since_boot() - asked) * 0.5;
        let mut settings = answer.lines().map(|line| {
            let date = TimeDelta(line.parse().ok()?);
            (TimeDelta::ZERO..MAX_DATE).contains(&date).then(|| date - halfway)
        });
        Some((settings.next()??, settings.next().flatten()))
    }

    fn report(&mut self, finding: Finding) {
        if std::mem::replace(&mut self.finding, finding) == finding {
            return;
        }
        let ahead_s = (self.own - WALL_CLOCK.estimate().setting).0 / 1_000_000;
        match finding {
            Finding::Wrong => tracing::warn!(
                ahead_s,
                "this machine's clock is wrong, so the cluster's is used: run NTP"
            ),
            Finding::Undecided => tracing::warn!(
                "the machines' clocks differ, and too few answer to tell which is right, so dates may be wrong: run NTP"
            ),
            Finding::Unknown | Finding::Right => {}
        }
    }
}

/// What a relay answers at [`PATH`].
pub(crate) async fn tell(uri: Uri) -> String {
    let estimate = WALL_CLOCK.estimate();
    let is_told = estimate.is_borne_out && uri.query() == Some(QUERY);
    let dates = [Some(machine_date()), is_told.then(|| since_boot() + estimate.setting)];
    dates.iter().flatten().map(|it| format!("{}\n", it.0)).collect()
}

fn finding(own: TimeDelta, readings: &[Option<TimeDelta>]) -> Finding {
    match median_bounds(own, readings) {
        None => Finding::Unknown,
        Some((earliest, latest)) if agree(earliest, own) && agree(latest, own) => Finding::Right,
        Some((earliest, latest)) if (earliest..=latest).contains(&own) => Finding::Undecided,
        Some(_) => Finding::Wrong,
    }
}

/// One relay of each of some machines other than this `host`. Relays on loopback each count as a machine, since
/// they stand for such in a trial.
fn voters(host: IpAddr, others: &[Member]) -> Vec<&Member> {
    let mut relays = Vec::from_iter(others.iter().filter(|it| !it.is_gone() && it.web.is_some()));
    fastrand::shuffle(&mut relays);
    let mut hosts = BTreeSet::from([host]);
    relays.retain(|it| it.host.is_loopback() || hosts.insert(it.host));
    relays.truncate(MAX_ASKED);
    relays
}

/// Keeps the time of a node that is no relay, on a thread of its own. It returns after the first poll, or once
/// that is overdue.
pub fn follow_entries(
    host: IpAddr,
    entries: Entries,
    keys: Arc<Keys>,
    trust: Trust,
) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (polled, first_poll) = mpsc::sync_channel(1);
    vital::thread("wall clock", move || {
        let (mut clocks, mut members) = (ClockPoll::new(host, trust.clone()), Vec::new());
        loop {
            pins::refresh(&mut members, &entries.addresses(), &keys, &trust);
            runtime.block_on(clocks.poll(&members));
            _ = polled.try_send(());
            runtime.block_on(clocks.pause());
        }
    })?;
    if first_poll.recv_timeout(FIRST_POLL).is_err() {
        tracing::warn!(
            "no relay has told the time, so keys expire by this machine's clock for now"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use panorelay_proto::member::{RelayId, Web};

    use super::*;

    #[test]
    fn a_machine_has_one_vote_however_many_relays_it_runs() {
        let relay = |(id, host): (u8, u8)| {
            let web = Web { name: None, certificate_hash: None, public_key: None, http_port: 1 };
            let host = IpAddr::from([192, 0, 2, host]);
            let member = Member::new(RelayId(id.into()), host, vec![1], Default::default());
            Member { web: Some(web), ..member }
        };
        let others = [(1, 1), (2, 2), (3, 2), (4, 2), (5, 3)].map(relay);
        let mut hosts = Vec::from_iter(voters(others[0].host, &others).iter().map(|it| it.host));
        hosts.sort();
        assert_eq!(hosts, [others[1].host, others[4].host]);
    }
}
