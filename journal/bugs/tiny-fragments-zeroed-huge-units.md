# Tiny fragments made a shard zero huge units

Reports: relay-8.

**How it showed.** 2 Mbit/s from one camera froze other calls' viewers for seconds.

**Cause.** The last byte of a unit of 4 MiB made the assembler allocate and zero all of it.

**Fix.** Fragments are kept as they came until a 32nd of their unit has, and only then is room made. So work is bounded by bytes received.
The first 3% of a unit above about 40 kB are copied twice.

**Test.** `the_last_byte_of_a_huge_unit_takes_no_more_room_than_any_byte`.
