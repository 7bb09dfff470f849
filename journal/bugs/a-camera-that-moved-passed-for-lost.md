# A camera that had moved passed for lost

**How it showed.** A zone was cut off from the other relays and etcd, and kept its clients. Of twelve cameras that never stopped, three were told as `camera.lost`, and then as returned. Each had made a relay of that zone its first home.

**Cause.** A second home named the first only with its own word, every five seconds. If it was replaced before then, the ledger knew only of homes that had said that frames had stopped.

**Fix.** A home names a new first home at its next look, within a second. Two runs then had one false event and none.

**What is left.** By reading, a home that is swapped and replaced between two looks still names nobody. The relay would have to keep where its camera has gone until the reporter next looks.

**Test.** `a_home_names_a_new_first_home_at_once`, in `crates/server/src/events/reporter.rs`.
