# A waiting ticket outlasted its run

Found by [the check of the room](../check-of-the-room.md) (K26).

**How it showed.** A client that kept the ticket with which it had waited for the camera could enter the next visit on an expired token.

**Cause.** No finish voided a ticket that names no take.

**Fix.** It is void once a take of whose finish it knows nothing has ended a run, if its date is before that take's end too. Either sign alone could be wrong.

**Test.** `the_ticket_with_which_one_waited_for_the_camera_ends_with_the_run`, in `crates/relay/tests/cluster/runs.rs`.
