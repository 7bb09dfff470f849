# Viewers on one link take one another for downloads

Reports: none; found while varying the scenarios of freeze-1 and promises-5. **Open.**

**How it shows.** Eight viewers share a steady link of 3.5 times their bases of 0.13 Mbit/s, with a buffer of 200 ms, and four of them talk. Viewers freeze in every run, with or without a failure,
and the buffer stays full. Commit caaae12 does the same. Without voices, twelve viewers on 3.1 bases each and a buffer of 400 ms froze in 2 runs of 10.

**Cause, in part.** The queue does not drain, so the senders begin to compete, and a sender that competes heeds no overload. With `--set cc.compete_after=100000ms`,
seven runs with one failure had 21 freezes where they had 141.

**Test.** `known_issue_eight_viewers_who_hear_voices_on_one_link_freeze_without_any_failure`, in `crates/lab/tests/freezes.rs`.
