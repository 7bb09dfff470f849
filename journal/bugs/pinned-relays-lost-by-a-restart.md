# Clients that pinned relays lost each one that restarted

Reports: cluster-2.

**How it showed.** After a rolling upgrade of self-signed relays, native viewers were gone and nothing more was saved.

**Cause.** A relay made a new certificate at each start, and a client knew only the hashes that it was started with.

**Fix.** A relay keeps its certificate: beside its recordings, or off loopback in its state directory. For one that was wiped, a client that pins
believes the hashes in the endpoints and members that a believed relay sends it. Relays learn nothing that way, since anyone may connect to them.
The cost: pinning one relay now means trusting its member list, and a private key lies on the disk. A client that reaches no relay which it
knows, because all were wiped while it was away, cannot tell them from strangers, and needs new pins.

**Test.** `a_pinned_relay_vouches_for_one_that_was_wiped_and_a_stranger_for_nobody` and `a_relay_believes_no_certificate_that_a_client_names` in
`crates/transport/tests/transport/trust.rs`; `a_relay_that_signs_its_own_certificate_has_the_same_after_a_restart` and `a_relay_that_records_nothing_keeps_its_certificate_too`
in `crates/cli/tests/cluster/access.rs`.
