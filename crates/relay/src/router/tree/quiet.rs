//! Keeps a home's work from growing with the number of relays in its tree.
//!
//! Every relay is linked with both homes, for admission. If it is not a home's child, that link is
//! *quiet* while media reaches it from that home: no heartbeats cross it, and a load only if it has changed.
//! The tree shows instead that both ends live. The relay has its route, and the home is told by each
//! parent of a child that falls silent.

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::wire::{Message, Want};

use super::parents::Parents;
use crate::context::Context;
use crate::router::links::Links;

/// Tells each home by which path its media comes, if that is through others and has changed.
pub(crate) fn tell_paths(links: &mut Links, parents: &Parents, cx: &mut Context<'_>) {
    let mut changes = Vec::new();
    for (&conn, link) in links.open.iter().filter(|(_, link)| link.dialled) {
        let may_be_quiet = link.pull.want == Want::Nothing && link.is_alive(cx.now);
        let route = parents.route(link.relay, links, cx.now).filter(|_| may_be_quiet);
        let path = route.map_or(&[][..], |route| &route.path);
        if path != link.quiet_path {
            changes.push((conn, path.to_vec()));
        }
    }
    for (conn, path) in changes {
        cx.net.send(conn, Message::Quiet { path: path.clone() });
        links.open.entry(conn).and_modify(|link| link.set_quiet_path(cx.now, path));
    }
}

/// Has the home of a child's tree check on it, and on all below it.
pub(crate) fn report_silent_child(
    links: &mut Links,
    (relay, home): (RelayId, RelayId),
    cx: &mut Context<'_>,
) {
    match links.to(home) {
        Some(conn) => cx.net.send(conn, Message::Suspect { relay }),
        None => check_below(links, relay, cx),
    }
}

/// Answers a home that checks on this relay, or takes a parent's word of a silent child.
pub(crate) fn on_suspect(links: &mut Links, conn: ConnId, relay: RelayId, cx: &mut Context<'_>) {
    match links.open.get(&conn).filter(|link| link.dialled) {
        Some(link) => cx.net.send(conn, Message::Quiet { path: link.quiet_path.clone() }),
        None => check_below(links, relay, cx),
    }
}

/// Asks a relay that may have died, and each below it, to show that it lives.
pub(crate) fn check_below(links: &mut Links, suspect: RelayId, cx: &mut Context<'_>) {
    for (&conn, link) in links.open.iter_mut().filter(|(_, it)| !it.dialled && it.is_quiet()) {
        if link.relay == suspect || link.quiet_path.contains(&suspect) {
            link.set_quiet_path(cx.now, Vec::new());
            cx.net.send(conn, Message::Suspect { relay: link.relay });
        }
    }
}
