# Admission ignored memory

**Found by.** The list of promises (P83), and an independent test of known bugs (known-13), which showed the same for disks.

**How it showed.** By reading. A relay admitted viewers and cameras until the system ended it, which then sent all of them to relays that were as full.

**Cause.** Admission looked only at egress, CPU and the disk.

**Fix.** A relay reads its machine's and its control group's available memory four times a second. With under a tenth left, or under 1 GiB of a large memory, it offers no room, by the path that a lack of CPU takes. Those who are in can still fail over to it.

Keeping half of the relay's own size free would cover a zone's failure better. It was not chosen: an allocator can keep memory after a large call, and an idle relay would then refuse everyone for good. A control group's `memory.current` would not do either, since recordings fill the page cache up to any limit.

**Test.** `relays_that_are_short_of_memory_refuse_newcomers_and_new_calls_and_keep_those_who_are_in`, `newcomers_pass_over_the_one_relay_that_is_short_of_memory`.

**Cost.** A machine whose memory other programs have filled admits nobody.
