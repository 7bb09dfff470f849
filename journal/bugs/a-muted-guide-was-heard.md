# A muted guide was heard

Found by an independent test (rights-10).

**How it showed.** `mute` answered 204, and the guide was listed as muted and heard.

**Cause.** A guide's role came before any ruling.

**Fix.** The owner's mute stops a guide's voice, and leaves its other powers.

**Test.** `the_owners_mute_silences_a_guide`, in `crates/relay/tests/cluster/orders.rs`.
