# With two copies, a drained relay held up a rebuild

- **Found by** an independent test of known suspicions (known-49).
- **How it showed.** Reads failed until the relay was given up.
- **Cause.** Its drain left one copy elsewhere, and a disk counts as drained only with two.
- **Fix.** The audit marks it as drained once a whole pass finds all its frames on two open disks. Having the drain itself make the second copy was tried first, and brought back [spares at every restart](restarts-filled-the-disks.md).
- **Test.** `with_two_copies_no_rebuild_waits_for_a_relay_that_has_drained`.
