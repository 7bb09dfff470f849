//! Keeps a relay that refuses every dial from flooding the log.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

const WARN_EVERY: Duration = Duration::from_secs(30);

/// When this process last warned of each relay. A dial may have an endpoint of its own, so none of those can know.
static WARNED: Mutex<BTreeMap<SocketAddr, Instant>> = Mutex::new(BTreeMap::new());

/// Whether to warn now that a relay has refused a connection.
pub fn is_worth_a_warning(relay: SocketAddr, now: Instant) -> bool {
    let mut warned = WARNED.lock().expect("nothing panics with it");
    warned.retain(|_, at| now - *at < WARN_EVERY);
    let is_new = !warned.contains_key(&relay);
    warned.entry(relay).or_insert(now);
    is_new
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_relay_that_refuses_is_warned_of_twice_a_minute() {
        let start = Instant::now();
        let warns = |(port, second)| {
            is_worth_a_warning(([192, 0, 2, 1], port).into(), start + Duration::from_secs(second))
        };
        assert_eq!(
            [(1, 0), (1, 1), (2, 2), (1, 29), (1, 30)].map(warns),
            [true, false, true, false, true]
        );
    }
}
