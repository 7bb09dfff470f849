# The microphone stayed open out of a call

Reports: player-12.

**How it showed.** After a removal the browser went on capturing, with the button hidden. It could also be opened after `close()`.

**Cause.** Only a change of role turned it off.

**Fix.** It is turned off at `removed`, `denied` and `outdated`. Then, and after `close()`, `setMicrophone(true)` rejects.

**Test.** "a microphone is closed when its owner is removed, and cannot be opened after leaving" in `web/test/browser/room.test.ts`.
