# One hung export held up all others

- **Found by** an independent test of known suspicions (known-30).
- **How it showed.** An export of 3 s was still `working` after 150 s.
- **Cause.** Exports take turns, and nothing watched the one whose turn it was.
- **Fix.** An export that has neither read nor written for a minute gives up its turn, and after ten it is killed and fails. A fixed deadline would have failed long recordings. Only Linux tells what a process has read, so elsewhere none counts as hung.
- **Test.** `an_export_that_stops_working_gives_way_and_later_fails`.
