# Viewers froze when a zone failed under load that had been admitted

**Found by** [runs on many machines](../recovery.md#with-cores-of-their-own), and an independent test of the live path under load (edge-4).

**How it showed.** Relays that were 70% busy or more went on admitting, and viewers froze for up to 2.2 s when one zone of three died.

**Cause.** The shards and the recorder each counted a core as their own. Other threads, a quota, and the kernel's and a tunnel's work were not counted. Repair then took the shard's core.

**Fix.** A relay admits by what its whole process has of its cores or its quota, and its recorder gives way to a late shard. [The design and its costs](../a-zone-under-admitted-load.md) have their own entry.

**Tests.** `a_relay_is_full_when_all_its_threads_take_three_fifths_of_its_cores_or_its_quota` in `crates/relay/src/cpu.rs`, the tests of `crates/node/src/relay/cores.rs`,
and `a_thread_that_gives_way_pauses_for_a_multiple_of_its_work` in `crates/transport/src/runner.rs`.
