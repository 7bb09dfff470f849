# A note is kept in another region than its recording

**Found by.** an independent test of far regions and power cuts (regions-6). It is open.

**Data leaves its region in plain use. With one fault, reads fail aloud.** P168, P302, P84.

A call was recorded in one region, and a note with a photograph was posted to a relay of the other. All three copies of the note were in that other region. When it failed, `GET /notes` of the call gave 503 for *all* its notes, and `recording fetch` exited with 1, although the call's own region and etcd were well. If that region is lost, so is the note, while its recording lasts.

It repeated 2 times of 2. In the control both notes were posted in the call's region, and all was read.

**Cause.** `crates/server/src/cluster.rs:66` and `:188`: a note is published through the first three members of the relay that took the request, whatever region the recording's record names.

**An untried fix.** Enter by the relays of the take's region.

**Test.** `known_issue_a_note_is_kept_in_another_region_than_its_recording`, which is expected to fail.
