//! Tickets outlive an upgrade of the relays.

use panorelay_proto::access::{Absence, Open, Pass, Terms, Ticket, ViewerId};
use panorelay_proto::decisions::Decisions;
use panorelay_proto::room::{Author, ParticipantId, Role, Ruling};

/// As relays wrote it until commit d495e69c: with `returned_ms` of its own, and without turns or what an absence's relay knew.
const CLAIM: &str = concat!(
    r#"7.640.{"role":"guide","inside_ms":90000,"entered_ms":1000,"seen":3,"settled_ms":80000,"#,
    r#""returned_ms":50000,"absences":[{"inside_ms":20000,"seen":1,"settled_ms":0,"returned_ms":50000}],"#,
    r#""lock":61,"lock_by":{"at_ms":60000,"guide":7},"#,
    r#""ruled":"00000000000900000046100000011170000000000007"}"#
);

#[test]
fn a_ticket_with_a_time_of_return_and_without_turns_is_still_read() {
    let seal = blake3::keyed_hash(&[0; 32], format!("hall {CLAIM} token").as_bytes());
    let pass = Ticket(format!("{CLAIM}.{seal}")).check(&Open, &"hall".parse().unwrap(), "token");
    let absence = Absence { inside_ms: 20_000, seen: 1, returned_ms: 50_000, ..Absence::default() };
    let terms = Terms {
        role: Role::Guide,
        inside_ms: 90_000,
        entered_ms: 1000,
        seen: 3,
        settled_ms: 80_000,
        absences: vec![absence],
        lock: 61,
        lock_by: Some(Author { at_ms: 60_000, guide: ParticipantId(7), turn: None }),
        ruled: format!("{:012x}{:08x}1{:011x}{:012x}", 9, 70, 70_000, 7),
        ..Terms::default()
    };
    let decisions = Decisions::unpack(&terms);
    assert!(decisions.is_locked() && decisions.ruling(ParticipantId(9)) == Some(Ruling::Muted));
    assert_eq!(pass, Some(Pass { viewer: ViewerId(7), expiry_s: 1600, terms: Some(terms) }));
}
