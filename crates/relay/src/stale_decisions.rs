//! What a shard does with its viewers when another relay's decisions may be out of date.

use panorelay_proto::call::CallName;
use panorelay_proto::member::Endpoint;
use panorelay_proto::room::Role;
use panorelay_proto::wire::{Message, Migration, MigrationCause};

use super::context::Context;
use super::subscribers::Subscribers;
use super::viewers::Viewers;

impl Viewers {
    /// Asks a call's guides to move, each with a ticket that holds the latest decisions.
    pub fn send_guides(&mut self, call: &CallName, endpoint: &Endpoint, cx: &mut Context<'_>) {
        let Some(Subscribers { room, conns, .. }) = self.by_call.get(call) else { return };
        for &(_, conn) in conns.iter().filter(|_| room.decided.clock.is_some()) {
            let credentials = self.sessions.get(&conn).map(|it| &it.credentials);
            if let Some(guide) = credentials.filter(|it| it.role() == Role::Guide) {
                let ticket = guide.ticket(call, &room.decided.decisions, cx);
                cx.net.send(conn, Message::Ticket { ticket, pass_on: false });
                // Pages that are open know no better cause.
                let (endpoint, cause) = (endpoint.clone(), MigrationCause::Imbalance);
                cx.net.send(conn, Message::Migrate(Migration { endpoint, beside: None, cause }));
            }
        }
    }
}
