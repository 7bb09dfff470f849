# Those who knocked were not listed

Found by an independent test (rights-13).

**How it showed.** `GET /participants` gave no id to admit.

**Cause.** A newcomer was listed only once it had waited for the camera.

**Fix.** It is listed while it knocks too.

**Test.** `one_who_knocks_is_among_the_occupants`, in `crates/relay/tests/cluster/orders.rs`.
