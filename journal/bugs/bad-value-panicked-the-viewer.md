# One bad value from the embedding page made the viewer panic for ever

Reports: player-11.

**How it showed.** A name cut inside an emoji, a name of `null` or a limit of `Infinity` left the status at `connecting`.

**Cause.** Input that did not parse was a panic, and the driver gave the same input to the next viewer.

**Fix.** The API cleans names, limits, gazes and the invitation, and names a bad value once in the console (`web/src/clean.ts`). Input that still does
not parse is reported and ignored.

**Test.** "bad values from the page are named in the console, and the viewer goes on" in `web/test/browser/room.test.ts`.
