# Exported MP4s fill the relays' disks, and saving stops for up to a day

**Found by.** an independent test of what a back end relies on (bills-3). It is open.

**How it showed.** Exported MP4s fill the relays' disks, and saving stops for up to a day.

**What it takes.** The disks are sized for an archive.

**Cause.** The test read the code of a322ce73, and points to `crates/server/src/exports.rs:131`, `crates/cli/src/relay/mod.rs:358`.

**Fix.** None has been tried.

**Test.** `known_issue_mp4s_stop_all_saving`, which is expected to fail.
