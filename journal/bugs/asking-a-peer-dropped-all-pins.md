# Asking a peer for changes dropped all other pins

- **Found by** a reading of the code, in tracing [stale pins](idle-ingest-kept-stale-pins.md).
- **How it showed.** It was never released. While the catalog was down, a relay or an ingest would have believed only the relay that it had asked last, and stayed so afterwards.
- **Cause.** The request pinned that relay's certificate in the trust that the whole process shares, which replaces all pins.
- **Fix.** The certificate is learned beside the others.
- **Test.** `asking_relays_for_changes_adds_to_the_certificates_that_a_node_believes`.
