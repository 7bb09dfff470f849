# Spare tickets got a viewer past the lock and a revocation

Reports: access-2.

**How it showed.** After "remove, lock and replace the link", the viewer came back with a ticket from an earlier knock, and was given a new one.

**Cause.** A ticket stood in for everything, for ten minutes, and showing it renewed it. It had to stand in for something: a viewer who is rightly in a
locked call must change relay within 500 ms, and no relay keeps a list of who is in.

**Fix.** A ticket now has two times (`relay/src/credentials.rs`). Until its expiry it excuses the token's expiry. Until `inside_ms`, at most 30 s ahead, it also
passes a lock or a withdrawn token. A bearer who could not get in anew gains a second of that for each second that it stays connected, and is listed meanwhile.
With a fixed grace, a brief visit every 25 s would have kept any number of spares. Renewing tickets only at the moment of the lock would have lost whoever was between relays then.

Relays' calendars may differ by minutes, so `inside_ms` is by a clock that the call's relays share (`relay/src/clock.rs`).

**Cost.** Each connection gets a ticket every 10 s, where it was 150. A viewer who was away for over 20 to 30 s from a locked call was out, [until that was narrowed](an-absence-cost-a-place-in-a-locked-call.md).
Tickets have a new form, which earlier relays do not read, so [an upgrade](old-relays-refused-new-tickets.md) keeps the old one.

**Tests.** In `relay/tests/cluster/tickets.rs`: `a_spare_ticket_passes_neither_a_lock_nor_a_revocation`, `looking_in_now_and_then_keeps_no_spare_ticket_good_in_a_locked_call`,
and for promise 1 `whoever_is_in_changes_relay_with_an_expired_and_revoked_token_in_a_locked_call`.
