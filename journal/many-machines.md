# Many machines: what one machine had not shown

**Problem.** On one machine every relay shares a kernel, a clock and a disk, and a kill keeps unsynced writes. The promises
had to be tried where none of that holds. [journal/at-scale.md](at-scale.md) has the set-up and the last figures; this is the way there.

**Who strikes the faults.** `bench` could have had an agent on every relay's machine. That is a remote control for killing
relays, shipped in the relay's binary, and it still could not cut the power. So the operator strikes, at times that the
scenario declares, and `--start-at` keeps both in step: here to about half a second. A wrong time can excuse or accuse a
guard, but it does not enter `freeze` or `saved_early`.

**Evidence of syncs across clocks.** A relay's sync log is on its own wall clock. It is fetched after the run, and shifted as if
the relay had been asked at the moment that the request left. That makes syncs seem earlier by the time to connect: it never accuses falsely,
and would miss an acknowledgement that was early by less than that. The power losses cover the rest, since what was not synced was gone at the reading.

**Every run, in order.** All at a tenth of the usual rates, seed 1. None of these was void.

| Code | Run | Sharp in 150 ms | Violations | What it showed |
|---|---|---|---|---|
| First | 2 relays | 95.4% | 0 | |
| | 4 relays | 95.6% | 1 `freeze` | After a deep fall, a link was overflowed for over a second. No relay had failed |
| | mixed | 94.5% | 4 `freeze` | The same. `sim` had one of them, for the same viewer, which made it easy to fix |
| | power | 95.5% | 3 `freeze` | The same, up to 1,846 ms. Nothing saved was early or lost |
| | rolling | 90.0% | 8 `freeze` | Five the same, three from stalled tunnels. The last relay had 454 viewers, and shed tiles |
| Falls fixed | growth | | 0 | `age` 636 ms: a newcomer began at the base's last keyframe, not at the present |
| | two sites | 93.5% | 0 | `age` 375 ms |
| Keys added | 2, 4, 8, mixed, two sites, lost, power | 93.0 to 97.3% | 0 | The figures in the docs |
| | growth | 94.9% | 0 | `age` 697 ms |
| | rolling | 95.8% | 8 `freeze` | Five on one driver at one moment; three in 2 viewers whose link fell as they moved |
| Joins and standbys fixed | growth | 95.0% | 5 `freeze` | `age` 305 ms. One driver's packets stopped for half a second |
| | rolling | 95.6% | 8 `freeze` | The last relay had 276 viewers. Seven on one driver at one moment; one fall during a move |

**Why a rolling restart piled viewers up.** Standbys were drawn evenly, and nothing moves back to a relay that has returned,
so each relay passes its viewers on to those still to come: 454 on the last, against a mean of 126. `sim` gave 461. Standbys are
now drawn toward light relays.

**Telling the network's faults from ours.** A viewer's number says which driver played it. Freezes that share a driver and a
moment, with no queue in the shaped link, are of the real network. In the one case that was traced, one driver's viewers left four
different relays within two seconds; those with a working second path had media again in 200 ms, and three did not. They are counted all the same.

**Fixed after the last run.** A link that falls to about three times the base's rate within some 60 ms of a change of relay, or during a stall, could be
overflowed for over a second. `cc/src/overrun.rs` answers it, and has been tried in the simulator but not on these machines.

**Wrong guess.** That scaling the bit rates would scale the load. A viewer sends 60 reports a second at any rate, so at a
tenth of the bits a relay still handled 30,000 packets a second for 125 viewers, and packets were what the tunnels were short of.
