# Random trials of the spool

The spool's rules called the file system directly. So they were tested by killing real processes at a few chosen moments, and simulations used a second spool that kept frames in a map.
No test could stop it between two of its operations, or cut the power.

| Option | Result |
|---|---|
| A machine that emits file operations and takes their results | Not built. One checkpoint is up to a dozen operations that depend on each other, so each would have become a state. The spool has its own thread, and nothing gains from its not blocking |
| The same rules over a trait of fourteen operations | Chosen. The rules moved into `client` almost unchanged, and the formats did not change |
| Trials over the spool that keeps frames in a map | Rejected. They would have tested neither the segments nor the order of writes |

The simulated disk fails every operation from a random one on, tears appends, and at a power cut keeps any amount of what was not synced. It keeps changes of names in order, as a journaling file system does.
The trials run the real uploader, recorders and catalog. A stream's log is only a cursor there. Eighty of them take 6 s on one core.

## What they found

| Fault | Fix |
|---|---|
| A stream's log let go of a picture once two relays held its frame. If the spool had not taken that frame and the process died before the commit, the next one ended the take before it. It stayed on two disks, but was never confirmed. It showed in the third of 400 further seeds | The log keeps it until it is confirmed, or the spool has the frame or its receipts. A checkpoint is now answered |
| `seconds` counted frames that no read returns, and a take's first frames twice | [Whole streams](whole-streams.md#wrong-guesses) |

Reading the rules for the move showed one more. A crash between making a take's folder and storing its state left that folder for good, and an ingest then counted it as unsaved input. The next process now removes it.

Two failures were the trials' own. A power cut also takes the unsynced end of an earlier process's take, and a take of which nothing is confirmed follows its stream's deletion only once relays have ended it.

The cameras of `lab` keep the spool in a map, since their units have no bytes to store.
