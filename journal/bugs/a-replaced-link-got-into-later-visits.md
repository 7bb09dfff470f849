# A replaced link got into later visits

Found by an independent test (rights-2).

**How it showed.** A ticket that had expired a week before let a replaced link in.

**Cause.** A late ticket excused any refusal of a token that had only just expired, and that was true of one that had not expired at all.

**Fix.** That excuse never covers a withdrawn token. Its bearer gets in only while the ticket's own take is live.

**Test.** `an_old_ticket_excuses_no_replaced_link_in_a_later_take`, in `crates/relay/tests/cluster/orders.rs`.
