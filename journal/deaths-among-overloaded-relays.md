# Deaths among overloaded relays, and slow recoveries

**The problem.** [Patience](recovery.md) ended the collapse, and left two faults. A relay that died among overloaded ones froze its viewers for as long as the patience, up to 3 s.
And 7 of 135 trials of recovery missed the 10 s. Trials from seed 17500000000 on show the first: the overload is mild and lasts, or it is severe and has just ended, and then the busiest relay fails.

## Only handshakes wait for the patience

The patience is six times the lag, and fades over 3.5 s. That suits a dial, which costs both ends a handshake. To ask a standby, or to swap two homes, costs none.
So a viewer whose standby has the base gives its edge only 1.25 times the longest pause of the last second. A false alarm is itself a pause, so repeats back off. A camera does the same with twice the pause.

| The first 16 trials of a death | With a freeze | Longest gap, ms |
|---|---|---|
| All of the patience | 9 | 1,229 |
| The recent pauses | 3 | 611 |
| That, and the two changes for [slow recoveries](#slow-recoveries) | 1 | 543 |

An edge that had been asked and had yet to answer at first kept all of the patience. Viewers who were just being gathered onto the relay that died then froze for a second, in 2 of 32 trials.
The camera's rule was not measured alone. It shortens the time without tiles, and no freeze.

## A budget for dials

What remained began over a second after the death. Cameras replaced their second homes, each new home dialled three relays, and those handshakes took a third of cores that were full already.
So a shard that is over 92% busy, or overloaded, has one dial under way to the relays that it hears, and one more for each twelve calls. A fixed number would not do, since waiting calls try again only at each tick.

| Viewers frozen, in the worst of eight trials | |
|---|---|
| Four dials to each relay | 74 |
| Two in all | 5 |
| One in all | 2 |
| As built | 4 |

One dial to each relay, and only once overloaded, mended one of four trials and broke two.

## Slow recoveries

The guess was that calls were gathered too slowly, or that the handshakes after a restart were too many. A log of each thread's load showed otherwise: lag was gone after 3 to 5 s, and viewers still got few bytes.

1. **Feeds saw a queue that was not there.** A new feed takes the delay of the way out to be the viewer's RTT less that of the report which asked. If the report had waited for the shard, that was too short by the wait.
   The hint expires after 1.5 s, but the error stayed, most likely because a packet's service time at a guessed, low rate is taken off down to the hinted delay. Links of 10 Mbit/s were held at 0.1 to 2.5 to the end of the trial.
   A shard that is late now gives no hint.
2. **Tiles came back by 2% of the demand in each tick,** and a feed that is held back asks for little more than it gets. From a tenth that took 11 s. Each step is now larger than the last.

The two were made together, and not measured apart. With them, none of the first 135 trials fails, and with all of the above none of 135 fresh ones from 17000001000.

## On real relays

Nine relays shared one core of a very busy machine, which 15 recorded calls kept 88 to 100% busy. The triggers lasted 8 s.

| Trigger | Runs | Bytes after 24 s | Runs with over 1.5 changes of relay or home a second then, planned ones included |
|---|---|---|---|
| Other work | 8 | 104 to 111% | 0 |
| A zone is down | 8 | 92 to 107% | 1 |
| All restart | 8 | 101 to 116% | 1 |

After a restart viewers had 2 to 16 of their 16 Mbit/s in the 4 s up to 8 s, and 14 to 18 in the next 4 s. Two more runs were void, since the core did not carry the calls before the trigger.

## What is left

Later, [rushes were paced](pacing-a-rush.md), and [standbys that never got the base](bugs/a-standby-never-got-the-base.md) were mended. The trials now watch for 10 s after the death.
Viewers still freeze later in 3 of the first 16, all with a lasting overload. In the one that was traced, the camera dropped the only home that had the call's viewers, and that relay was too busy to link with the new ones for 1.7 s.

- Of the first 64 trials of a death, none has a freeze at the failover. In three of the 32 whose overload lasts, one to four viewers freeze later. The relays that are left have too little CPU there.
- **Rushes.** Five of the first 72 trials from 15000000000 fail, where six did just before. In those that were read, many viewers have no standby yet, since a busy shard accepts for only 1 ms in each turn.
  Giving admitted clients 20% of the turn failed five too, with 114 freezes in place of 302. At 30% two of those five passed, and at 100% none. Lag rose each time, because the throttle does not count handshakes. It was tried only in the simulator's model of a core.
- After a restart, a relay that steers a viewer elsewhere has already dialled four others for its call, and most viewers arrive before it knows itself to be overloaded. The first 3 to 4 s go on that.
