# A cut-off take is imported as whole

**Found by.** an independent test of the operator's tools (admin-1).

**Wrong answer. One ordinary fault. P468, P102 and P454.**

A camera is killed. The API says `whole: false`, reads say that its camera never ended the take, and an export says that the recording breaks off and that speech may be lost. After a fetch and an import without `--partial`,
the API and `recording.finished` said `whole: true`, and the reads and the export said nothing. By the code, so it is with a call that is fetched while it is live. The script sets `catalog.seal_after=5000ms`.

It repeated in 3 runs of 3. The control passed.

**Cause.** `begin` (`publisher/src/import.rs:112`) carries over neither a presumed or missing end nor `is_end_confirmed`, and the importer then ends the take as its camera.

**Fix.** An upload states that its end is a presumed one if its source was not ended by its camera, and the homes believe that of uploads. Such an end does not count as the camera's return, however often the import is run.

**Test.** `a_take_that_broke_off_is_not_whole_once_it_is_imported`.
