//! When to dial the relays that the cluster has named in case a viewer's own have all failed.

use std::net::SocketAddr;

#[derive(Debug, Default)]
pub(super) struct Fallbacks {
    /// Whether the first dials of a search should all go to other regions. A near relay would answer
    /// sooner, and hold the search up until it has shown that it has nothing to give.
    pub prefers_far: bool,
    addresses: Vec<SocketAddr>,
    /// Whether the first is in the viewer's region.
    has_near: bool,
    dials: usize,
    had_last_turn: bool,
}

impl Fallbacks {
    pub fn new(addresses: impl Iterator<Item = SocketAddr>, has_near: bool) -> Self {
        Self { addresses: addresses.collect(), has_near, ..Self::default() }
    }

    /// The fit address for this `turn` of a search, unless the turn goes to an entry, as every other does.
    pub fn next(&mut self, turn: usize, is_fit: impl Fn(SocketAddr) -> bool) -> Option<SocketAddr> {
        let far = self.addresses.get(usize::from(self.has_near)..).unwrap_or_default();
        let addresses = match self.prefers_far && turn < 2 * far.len() {
            true => far,
            false if self.had_last_turn => &[],
            false => &self.addresses[..],
        };
        let fit = addresses.iter().copied().filter(|&it| is_fit(it));
        let next = fit.clone().nth(self.dials % fit.count().max(1));
        self.dials += usize::from(next.is_some());
        self.had_last_turn = next.is_some();
        next
    }
}
