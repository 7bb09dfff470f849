# A zone's failure under admitted load

## The problem

A zone's failure [froze viewers in every valid run](recovery.md#with-cores-of-their-own) of `busy-zone`, under load that the cluster had admitted. An independent test (edge-4) showed the same on one machine,
with six relays in three zones that each had 0.4 of a core by a quota. We offered those relays 100 light recorded calls of four viewers. They took about 80 of them, were 98% busy before any fault, and viewers froze 1,656 times.

There were four causes.

1. **The shards and the recorder each counted a core as their own,** and the disk's, the catalog's and HTTP's threads were not counted at all. A thread learned that it shared a core only by waiting for it, and waits are short until the core is full.
   Relays that were 59% busy showed a `cpu_committed_ratio` of 0.18. On virtual machines the relay was only a third of what kept the cores busy.
2. **Repair took the shard's core.** It begins 1.5 s after a death, and goes as fast as it can. The kernel shares a core equally among threads, so a shard that needed 40% of it had 22 to 30%.
3. **A zone that returned let in every camera that had been refused.** They had gone on dialling its dead relays, so all arrived in its first second, when those were empty. A take with one home is never refused a second, so the other zones got them too.
   On nine machines 96 calls became 180 within six seconds. All 104 freezes of that run came after the return, and none during the outage.
4. **A relay that starts checks all its frames,** at 50 MB/s. With frames of 2.5 kB that is 20,000 reads a second, which took 60 to 68% of its quota.

## What was built

**An account of the whole process** (`cpu/process.rs`, and `node/src/relay/cores.rs`). Five times a second a relay reads how long its threads have run, its control group's quota, and how idle its cores were.
What the threads other than the shards use is measured, and grows by the share that a failure would add. The shards get what is left, at the speed that they have shown for each second that they ran.
Other work on the same cores counts against the relay up to twice its own. That is what a tunnel, the kernel and the host took on the machines below.

**The recorder gives way.** While the process uses 85% of what it may and packets wait over 15 ms for a shard, the recorder follows each tick with a pause of twice its length, and of at most 40 ms.

**No new camera gets in while its second home would be overfull,** which a relay judges by the other homes of its present cameras. A camera that most relays have refused tries a silent one only every 10 s, and new cameras get in as fast as their load shows.

**The check reads at most 1,000 frames a second.** It then took 14% of that quota.

## Options

| Option | Outcome |
|---|---|
| One learned speed for the whole process | Not built. Work that does not grow with the viewers, such as a tiler in the same process, would make the cores seem slow, and a rush would be refused with room |
| Count all other work on the cores | Not built. A relay beside a busy neighbour would admit next to nobody, although the kernel gives it its share |
| Count none of it | It leaves out two thirds of what filled the virtual machines |
| A lower priority for all threads but the shards | At nice 10, 40 calls had no freeze. Not kept: it does nothing under a quota on several cores, and it puts saving behind tiles and behind other programs, since a shard that is never late never sheds |
| The recorder gives way from a wait of 8 ms, for up to 100 ms | The shards kept 30 to 45% during a repair of 70 s of recordings. But only 96.4% of frames were saved within a second, where a run without it had all, on a slightly idler machine |
| Pace only repair, by frames | Not built. The receiver's core is as short as the sender's, so it needs a word between recorders. It would spare saving, and is the next thing to try |
| The process's account also sends viewers away from a full relay | Not built. Repair fills the process for seconds, and the moves would add handshakes just then |
| Take twice the second homes' excess from the room for cameras | It was far too little: a returned relay believes in a whole core until it has measured one |
| Ask for new standbys twice as fast | [500 viewers froze](#a-relay-dies-in-mid-storm) |

## The questions for more machines

1. **Does `busy-zone` freeze viewers at the most that its relays admit?** One machine cannot say, since what filled the cores in [the earlier runs](recovery.md#with-cores-of-their-own) was a tunnel, the kernel and the host.
   It takes the same nine relays of two cores, three members of etcd, and five drivers. It also rehearses the loss of power for the third question.
2. **Does anyone get black or mismatched regions when a relay with 5,000 viewers dies in mid-storm?** That takes 10,000 viewers, their driver and two relays, which are about 24 cores that nothing else uses.
   A relay of that size sends more packets than the tunnels between machines carry, so it is one machine of 32 cores. So is the run of hundreds of recorded calls.
3. **Are 3,000 calls saved within a second after the zone with etcd's leader has lost power?** The first run says how many calls a relay admits, and so how few machines carry them. [The answer is with the earlier runs](many-calls.md#after-a-zones-loss-of-power).

All runs here are of dev builds, which are optimised.

## Results

### On nine machines

`busy-zone` offers 180 calls and 720 viewers, and zone 1 has etcd's leader. Each row is one valid run. *Busy* is the median machine's, with its tunnel and what its host took.

| Code | Calls before the fault; at the end | Viewers admitted | Busy before, % | Freezes | Longest gap, ms |
|---|---|---|---|---|---|
| [Release 0.5](recovery.md#with-cores-of-their-own), two runs | 180 | 720 | 70 and 84 | 37 and 125 | 1,100 and 2,200 |
| The account, without the rules for a return | 98; 180 | 331 | 66 | 104, all after the return | 2,054 |
| The same, offered only 78 calls | 78 | 312 | 53 | 0 | 136 |
| All of it | 105; 119 | 275 | 71 | 0 | 339 |
| | 107; 126 | 350 | 68 | 0 | 307 |
| | 102; 119 | 352 | 69 | 0 | 209 |

In the last three, the slowest frame of the first 60 calls was saved after 1.6 s, and `status` called the recordings safe at the first look after the run. The `saving` guard fails there, since it counts the frames of refused cameras.

### On one machine

Six relays each had a fixed quota of 0.4 of a core, were offered 100 calls, and lost a zone for 8 s. The machine was very busy, which made its cores slow.
Before the change they let in 255 viewers, who froze 1,656 times. **Afterwards ten valid runs of ten had no freeze,** with 69 to 101 viewers and gaps of up to 451 ms. In three of them another zone died 13 s after the first had returned.

The independent test passed twelve valid runs of twelve, on the code before the camera's rule. It lowers the quota after its calls have begun, and accepts a cluster that then calls itself full, which all twelve did.
So its load was beyond what would be admitted. Eleven had no freeze even so. The other, at a `cpu_committed_ratio` of 1.4, had 20 of up to 718 ms just after the return, which were not traced.
At such loads cameras leave the overloaded relays together about 3 s after a return, and in two further runs that made gaps of up to 270 ms.

### What it costs

| Case | Before | Now |
|---|---|---|
| Light recorded calls on virtual machines with a tunnel | 180 calls, with 720 viewers | About 105 calls, with 275 to 352 viewers |
| Under a quota, when offered several times what fits | 255 viewers | 69 to 101. Refusing the rest takes much of the quota |
| 500 calls on 18 relays of one shard, on 32 cores | 1,991 and 2,000 viewers | 1,896 and 2,000 |
| One light call on three relays, each with a core that was nearly its own | 2,816 viewers (void) | 2,910 |
| The same, while other programs filled those cores, and the relays had a raised priority | 1,733 to 2,213 (one run of five void) | 792 to 2,396 (the last void) |

Each figure is a single run. In the last row the relays could have taken their cores from the others, which the account does not know.

## A relay dies in mid-storm

Each row is one run on a 32-core EPYC VM. The busiest relay is killed 0.1 s after every viewer has begun to turn by 170 degrees.
The first three are `five-thousand.toml` with the kill moved into its storm, and the others `death-in-a-storm.toml` with eight or ten shards.

| Relays | Settings | Admitted | Driver late at p99, ms | Longest gap, ms | Broken promises | The storm's turns in time | Last new standby |
|---|---|---|---|---|---|---|---|
| 2 | Defaults | 5,749 of 10,000 | 3.7 | 218 | None | 67% | No relay is left for one |
| 2 | `cpu.usable_share=1.6` | 10,000 | 3.3 | 268 | None | 64% | |
| 2 | The same, with another seed | 10,000 | 3.2 | 234 | None | 82% | |
| 3 | Defaults | 14,842 of 15,000 | 6.0: void | 355 | None | 50% | 5.9 s |
| 3 | Defaults | 14,948 of 15,300 | 3.6 | 366 | None | 48% | 5.1 s |
| 3 | `session.move_interval=2ms`, `standby_interval=1ms` | 15,037 of 15,300 | 4.4 | 824 | **500 freezes** | 41% | 4.4 s |

**So nobody had a black or mismatched region, or froze, when a relay with 5,000 viewers died.** In the second and third rows it had at least that many. Those needed the setting,
since two relays and their driver on one machine each count the others' work against themselves. With defaults it had at least 4,983, at all that three relays admit.

The last new standby takes 5 s because a shard that is short of CPU finds only 125 a second. The last row shows that this pace is what keeps the pictures going.

## What is left

- **Cameras do not go back to a zone that has returned,** unless their homes share a zone or are overloaded. The other zones then stay over their share, and new cameras are refused, until calls end.
- **A flood of cameras crowds out viewers.** Offered 180 calls, nine relays took 96 and only 290 of their 384 viewers.
- **Gathering takes no account of CPU.** While a zone was down it left one relay with 101 viewers and another with 15.
- Relays that share cores with more than twice their own work still learn of that only by waiting.

| Wrong guess | What was seen |
|---|---|
| The return froze viewers because they moved back | It was the cameras that had been refused |
| A failure adds half to a relay's load | It added a fifth to a third, since waking a thread costs the same. The rest of the reserve goes to repair and handshakes |
| 14,722 frames were confirmed early in the first run on machines | The judge's log of syncs was on the disk that lost power. `machines.py` now has `--sync-logs` |
