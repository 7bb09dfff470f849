//! A trial of nested grids without their plumbing. The low tiles of a column count as one track: they are
//! all sent if any is needed, and they take one decoder together. See journal/grids.md.

use panorelay_proto::sphere::{Layout, Tile};
use panorelay_proto::unit::{Level, Track};

use super::knapsack::Item;
use super::request::{Purpose, Requests, TileRequest};
use super::situation::Situation;

panorelay_proto::params! {
    /// The trial's switches.
    "nested" {
        /// The decoders that the viewer is taken to have, the base's included. 0 turns the trial off.
        decoders: f32 = 0.0,
        /// How many tiles beyond a viewer's decoders are planned all the same.
        spare: f32 = 0.0,
        /// Whether those get only their lowest level.
        spare_low: f32 = 1.0,
    }
}

/// The column of a tile between the polar rows, or a number of its own for a polar one.
fn group(layout: Layout, tile: Tile) -> usize {
    let [left, top, _, bottom] = layout.rect(tile);
    if top == 0.0 || bottom == 1.0 { 1000 + tile.index() } else { (left * 999.0) as usize }
}

fn groups_in_view(items: &[Item], layout: Layout) -> Vec<usize> {
    let in_view = items.iter().filter(|item| item.seen() >= super::priced::params().least_seen);
    let mut groups: Vec<_> = in_view.map(|item| group(layout, item.attention.tile)).collect();
    groups.sort_unstable();
    groups.dedup();
    groups
}

/// The bits a second of the low level that lie out of view, or under a higher level.
pub fn hidden_bitrate(items: &[Item], it: &Situation<'_>) -> f32 {
    let layout = it.cache.take().layout;
    let groups = groups_in_view(items, layout);
    let item = |tile| items.iter().find(|item| item.attention.tile == tile);
    let shows_low = |tile| item(tile).is_some_and(|it| it.is_in_view() && it.held <= Some(Level::Low));
    let is_sent = |of| layout.tiles().any(|tile| group(layout, tile) == of && shows_low(tile));
    let sent: Vec<_> = groups.into_iter().filter(|&of| is_sent(of)).collect();
    let hidden = layout.tiles().filter(|&tile| sent.contains(&group(layout, tile)) && !shows_low(tile));
    hidden.map(|tile| it.cache.catalog().track(Track::of(tile, Level::Low)).bitrate.0 as f32).sum()
}

/// Leaves the higher levels to as many tiles as there are decoders beside the columns'.
pub fn limit(items: &mut [Item], it: &Situation<'_>) {
    let layout = it.cache.take().layout;
    let on_screen = |item: &Item| item.attention.seen[0] >= 0.02;
    let mut groups: Vec<_> =
        items.iter().filter(|it| on_screen(it)).map(|it| group(layout, it.attention.tile)).collect();
    groups.sort_unstable();
    groups.dedup();
    let mut free = (params().decoders as usize - 1).saturating_sub(groups.len());
    let claim = |item: &Item| {
        let held = if item.held > Some(Level::Low) { 1.5 } else { 1.0 };
        let low = item.offers.levels[0].map_or(0.0, |offer| offer.error);
        held * low * (item.attention.share[1] + item.attention.focus[1])
    };
    items.sort_unstable_by(|a, b| claim(b).total_cmp(&claim(a)));
    for item in items.iter_mut().filter(|it| on_screen(it)) {
        if group(layout, item.attention.tile) >= 1000 {
            continue;
        } else if free > 0 {
            free -= 1;
        } else {
            item.offers.levels[1..].fill(None);
        }
    }
}

/// Makes each request for a low tile one for its whole column.
pub fn widen(requests: &mut Requests, layout: Layout) {
    let is_low = |it: &&TileRequest| it.level == Level::Low && it.purpose != Purpose::Continue;
    let mut lows: Vec<_> = requests.iter().filter(is_low).copied().collect();
    lows.sort_by_key(|it| it.deadline_offset);
    requests.retain(|it| !is_low(&&*it));
    let mut done = Vec::new();
    for low in lows {
        let of = group(layout, low.tile);
        if !done.contains(&(of, low.purpose)) {
            done.push((of, low.purpose));
            let column = layout.tiles().filter(|&tile| group(layout, tile) == of);
            requests.extend(column.map(|tile| TileRequest { tile, ..low }));
        }
    }
}
