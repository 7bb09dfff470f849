# A second copy and the recorders' messages took a thin uplink from the base

Reports: freeze-5, promises-7.

**How it showed.** On an uplink of three times the base, a recorded camera froze its viewers in 21 of 48 runs. On 2.2 times the base an unrecorded one did so after every change of home.

**Cause.** Each of the two trunks refused to go under twice the base, and the second home's went first. Decisions, confirmations and manifests took 0.2 Mbit/s more, outside congestion control.

**Fix.** On an uplink of under five times the base, the trunks' floors add up to 1.5 times it. While the ingest is well and has any of the base waiting, the second home is sent only a byte now and then, which shows that it
is alive. It gets the base from the ingest, and says what it holds, so that the camera drops that from its queue. Messages to the recorders are spaced to a twentieth of the uplink, if that is under 4 Mbit/s.

**Cost.** There a frame is reported saved up to half a second later. And the second home may be behind when the ingest dies, so that viewers see a longer gap than on a fast uplink.

**Tests.** `a_recording_and_a_second_copy_leave_a_thin_uplink_to_the_base` and `a_new_second_home_leaves_an_uplink_of_twice_the_base_to_the_ingest`, in `crates/lab/tests/freezes.rs`.
