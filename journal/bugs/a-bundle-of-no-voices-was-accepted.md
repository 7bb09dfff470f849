# A bundle of no voices was accepted

Reports: none; found by `make test` after voices were first sent in bundles.

**How it showed.** The datagram of the one byte 9 no longer closed a browser's connection, as nonsense must.

**Cause.** 9 had become the kind of a bundle of voices, and its reader took no packets at all for a bundle.

**Fix.** Such a bundle is malformed. No relay sends one, so it costs nothing.

**Tests.** `nonsense_closes_its_connection` in crates/wasm, unchanged, and `a_bundle_with_an_empty_packet_or_with_hundreds_is_malformed` in crates/proto.
