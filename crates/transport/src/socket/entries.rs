//! The relays that a user has named, at whatever addresses those names have now.
//!
//! On a cloud a name may stand for several relays, lose its address while its relay is down, and have another
//! afterwards. So every address of a name is used, and each name is looked up again for as long as it is in use.

use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

/// How often a name is looked up. The system's resolver may cache its answers for longer.
const LOOK_UP_EVERY: Duration = Duration::from_secs(2);
/// How long the first lookups of the other names are waited for, once one name has an address.
const STRAGGLERS: Duration = Duration::from_secs(1);

/// A name or an IP address, and a port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostPort(String);

impl FromStr for HostPort {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_named = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok();
        match text.rsplit_once(':').is_some_and(is_named) {
            true => Ok(Self(text.to_owned())),
            false => Err("expected a name or an address, and a port, as in relay.example.com:4433"),
        }
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

impl HostPort {
    /// Its addresses. IPv4 comes first, because that is what a relay listens on by default.
    pub fn look_up(&self) -> io::Result<Vec<SocketAddr>> {
        let mut found: Vec<_> = self.0.to_socket_addrs()?.collect();
        found.sort_by_key(SocketAddr::is_ipv6);
        Ok(found)
    }
}

/// Where a client first dials a cluster. Clones share their lookups.
#[derive(Clone, Debug, Default)]
pub struct Entries(Vec<Arc<Entry>>);

#[derive(Debug)]
struct Entry {
    /// None for a plain address.
    name: Option<HostPort>,
    /// The last answer that had any, since a failed lookup may be the resolver's own fault.
    addresses: Mutex<Vec<SocketAddr>>,
}

type Resolver = Arc<dyn Fn(&HostPort) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

impl Entries {
    /// Looks the names up, and goes on doing so. It fails only if none of them has an address.
    pub fn follow(hosts: &[HostPort]) -> io::Result<Self> {
        Self::follow_with(hosts, Arc::new(HostPort::look_up))
    }

    fn follow_with(hosts: &[HostPort], resolver: Resolver) -> io::Result<Self> {
        let (sender, first_answers) = mpsc::channel();
        let mut entries = Self::default();
        for host in hosts {
            let address = host.0.parse().ok();
            let name = address.is_none().then(|| host.clone());
            let entry = Arc::new(Entry { name, addresses: Mutex::new(Vec::from_iter(address)) });
            if address.is_none() {
                // A thread for each name, because a lookup that gets no answer takes many seconds.
                let (entry, resolver, sender) =
                    (Arc::downgrade(&entry), resolver.clone(), sender.clone());
                let work = move || keep_looking_up(&entry, &resolver, sender);
                thread::Builder::new().name("lookup".into()).spawn(work)?;
            }
            entries.0.push(entry);
        }
        drop(sender);
        let failures = entries.await_first_answers(&first_answers);
        if entries.addresses().is_empty() && !hosts.is_empty() {
            return Err(io::Error::other(failures.join("; ")));
        }
        failures.iter().for_each(|failure| tracing::warn!("{failure}; going on with the others"));
        Ok(entries)
    }

    /// Returns why each name that has no address has none.
    fn await_first_answers(&self, answers: &mpsc::Receiver<Result<(), String>>) -> Vec<String> {
        let mut failures = Vec::new();
        while self.addresses().is_empty()
            && let Ok(answer) = answers.recv()
        {
            failures.extend(answer.err());
        }
        let until = Instant::now() + STRAGGLERS;
        while let Ok(answer) = answers.recv_timeout(until.saturating_duration_since(Instant::now()))
        {
            failures.extend(answer.err());
        }
        failures
    }

    /// Every address that they have now, each once. It never waits for a lookup.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        let mut all = Vec::new();
        for address in self.0.iter().flat_map(|entry| entry.lock().clone()) {
            if !all.contains(&address) {
                all.push(address);
            }
        }
        all
    }

    /// Those of them that were given as names.
    pub fn names(&self) -> Vec<String> {
        self.0.iter().filter_map(|entry| entry.name.as_ref()).map(ToString::to_string).collect()
    }
}

impl From<Vec<SocketAddr>> for Entries {
    fn from(addresses: Vec<SocketAddr>) -> Self {
        Self(vec![Arc::new(Entry { name: None, addresses: Mutex::new(addresses) })])
    }
}

impl From<SocketAddr> for Entries {
    fn from(address: SocketAddr) -> Self {
        vec![address].into()
    }
}

impl Entry {
    fn lock(&self) -> std::sync::MutexGuard<'_, Vec<SocketAddr>> {
        self.addresses.lock().expect("nothing panics while it holds the addresses")
    }
}

/// Keeps an entry's addresses up to date while it is in use, and reports how the first lookup went.
fn keep_looking_up(
    entry: &Weak<Entry>,
    resolver: &Resolver,
    first_answer: mpsc::Sender<Result<(), String>>,
) {
    let mut first_answer = Some(first_answer);
    while let Some(entry) = entry.upgrade()
        && let Some(name) = &entry.name
    {
        let answer = resolver(name).map_err(|why| format!("{name} has no address: {why}"));
        if let Ok(found) = &answer {
            let mut addresses = entry.lock();
            // A name server may rotate its answers, and a client that goes round them must not lose its place.
            addresses.retain(|address| found.contains(address) || found.is_empty());
            let new: Vec<_> = found.iter().filter(|it| !addresses.contains(it)).copied().collect();
            addresses.extend(new);
        }
        if let Some(first_answer) = first_answer.take() {
            first_answer.send(answer.map(drop)).ok();
        }
        thread::sleep(LOOK_UP_EVERY);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    type Zone = Arc<Mutex<BTreeMap<&'static str, Vec<SocketAddr>>>>;

    fn address(host: u8) -> SocketAddr {
        ([127, 0, 0, host], 4433).into()
    }

    fn follow(hosts: &[&str], zone: &Zone) -> io::Result<Entries> {
        let hosts: Vec<_> = hosts.iter().map(|host| host.parse().unwrap()).collect();
        let zone = zone.clone();
        let resolver = move |name: &HostPort| {
            zone.lock().unwrap().get(&*name.0).cloned().ok_or(io::Error::other("it is unknown"))
        };
        Entries::follow_with(&hosts, Arc::new(resolver))
    }

    #[test]
    fn every_address_of_a_name_is_used_and_a_name_without_one_is_passed_over() {
        let zone = Zone::new(Mutex::new([("all:4433", vec![address(1), address(2)])].into()));
        let entries = follow(&["gone:4433", "all:4433", "127.0.0.2:4433"], &zone).unwrap();
        assert_eq!(entries.addresses(), [address(1), address(2)]);
        let error = follow(&["gone:4433"], &zone).unwrap_err();
        assert_eq!(error.to_string(), "gone:4433 has no address: it is unknown");
    }

    #[test]
    fn a_name_is_followed_to_a_new_address_and_keeps_its_last_while_lookups_fail() {
        let names = [("moves:4433", vec![address(1)]), ("fails:4433", vec![address(2)])];
        let zone = Zone::new(Mutex::new(names.into()));
        let entries = follow(&["moves:4433", "fails:4433", "comes:4433"], &zone).unwrap();
        *zone.lock().unwrap() =
            [("moves:4433", vec![address(3)]), ("comes:4433", vec![address(4)])].into();
        let until = Instant::now() + Duration::from_secs(60);
        while entries.addresses() != [address(3), address(2), address(4)] {
            assert!(Instant::now() < until, "{:?}", entries.addresses());
            thread::sleep(Duration::from_millis(50));
        }
    }

    #[test]
    fn a_host_needs_a_port() {
        for wrong in ["relay.example.com", ":4433", "relay:port", "relay:70000"] {
            assert!(wrong.parse::<HostPort>().is_err(), "{wrong}");
        }
    }
}
