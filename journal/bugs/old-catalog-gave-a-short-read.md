# A read from an old copy of the catalog was short, and succeeded

**Found by.** An independent test of the known issues (known-4).

**How it showed.** etcd's files were put back while the two relays that knew more were down. The API listed 4 of 8 saved seconds as whole, and `fetch` warned and exited with 0.

**Cause.** The warning was no doubt. It could not simply become one, since any relay that restarts beside two dead ones gives it.

**Fix.** The auditor notes with each relay that it marks as down whether it has witnessed that relay's last heartbeat. Any other relay that has may clear the note. While two relays have it, reads need `--partial`, the API says `may_be_short`, and `status` is not safe. Their return or `catalog remove-relay` ends that. A take that its camera has ended can still be read by its number. A break of under 10 s leaves a relay a witness, or else the loss of a zone with etcd's leader would fail all reads.

**Test.** `a_catalog_that_may_be_an_old_copy_fails_reads_until_its_witnesses_are_given_up`, `dead_bystanders_fail_no_read_if_any_relay_saw_them_go`.

**Cost.** If a whole cluster crashes and two relays stay away, reads fail until they return or are given up, since nothing tells that from an old copy. A relay's first listing after its start waits for the others' heartbeats.
