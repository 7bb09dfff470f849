# A deleted call went on

Found by an independent test (rights-7, api-12, history-6).

**How it showed.** After `DELETE`, a `publish` camera went on recording, and a viewer with a token for a prefix went on watching.

**Cause.** Relays knew a deletion only as a revocation of viewers' tokens for that one call.

**Fix.** A router ends a deleted call that has a camera, and takes no other. It goes by the record, so there is no second step that a crash could lose. The camera still saves what it has captured.

**Test.** `a_deleted_call_loses_its_camera_and_takes_no_other_even_if_it_is_opened`, in `crates/relay/tests/cluster/orders.rs`.
