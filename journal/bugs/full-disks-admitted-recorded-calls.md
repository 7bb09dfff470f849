# Full disks admitted recorded calls

**Found by.** An independent test of known bugs (known-13).

**How it showed.** With every disk full, a new recorded call went live, and none of its 358 frames was saved.

**Cause.** Admission looked only at egress and CPU.

**Fix.** A relay whose disk is full refuses new cameras that record, as it does for CPU. They spool, and try again. A running take is never refused. The thread of the disk says whether it is full, and looks again each second. Full means within 64 MiB of refusing frames, or a tenth of a small disk. A first fix waited for a refused frame, so a third holder with room for a few bytes admitted the call. The refusal that the recorder has would not do: it lapses after seconds so that a write can be tried, and an idle relay tries none.

**Test.** `full_disks_refuse_a_new_recorded_call_until_they_have_room_and_it_loses_no_frame`.

**Cost.** While most disks are full, a recorded call does not go live.
