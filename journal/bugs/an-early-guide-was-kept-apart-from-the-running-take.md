# An early guide was kept apart from the running take

Found by an independent test (rights-12, rights-17).

**How it showed.** A guide who came while the camera was reconnecting was recorded without being told. Such a guide could also collect tickets that no finish voids.

**Cause.** A connection whose ticket named no take was shown no take until pictures came.

**Fix.** It gets the true mark at once, and its tickets name any take that is under way.

**Test.** `a_guide_with_a_ticket_from_before_the_take_is_told_of_its_recording_and_bound_to_it`, in `crates/relay/tests/cluster/orders.rs`.
