# `fetch --take` drops notes in silence

**Found by.** an independent test of the operator's tools (admin-4). It is open.

**Wrong answer. One ordinary fault, with every relay gone. P313, P141, and "`--partial` still lists what is missing".**

The archive has lost the manifest of one of a take's two notes. `fetch --archive` fails and names it. With `--take N` it exited with 0 with one note and no warning, and so it did with the `--partial` that the error advises.
By the code, `--take` also drops the doubt of a rebuilt catalog for the notes.

It repeated in 2 runs of 2. The control passed.

**Cause.** `cli/src/recording/notes.rs:34` drops the notebook's doubt if `--take` or `--partial` is given. A take's name shows that no other take is wanted, but not that its notes are all listed.

**An untried fix.** Fail for that doubt with `--take` too, and print it with `--partial`.

**Test.** `known_issue_fetch_of_a_take_drops_notes_in_silence`, which is expected to fail.
