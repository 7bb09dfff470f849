# Wander on the way forth alone: not a changing rate, and not neighbours

**The problem.** [The rule for a delay that wanders on the way forth alone](wandering-delay.md#on-the-way-forth-alone) had two faults.
It misfired on LTE, where [the picture stalled two or three times as long](sharp-together.md#the-synthetic-source-beside-fd232922) as in fd232922.
And it often did not fire for viewers at full rate, of whose turns 87% were in time with a wander of 8 ms, and 31% with 16.

**Method.** All figures but the last section's are simulated, for 32 to 64 viewers with recorded heads over 40 s, on the tuning seeds 101 and 102. That is 850 to 2,200 turns, so up to a point is noise, and a fifth of a stall.
*Phones* are those of `mixed.toml`. *Light* viewers have 0.3 to 0.4 Mbit/s and a wander of 8 ms. The variants are in the commit "Try other ways to tell a one-way wander from a changing rate and from other flows".

## A changing rate

The rule measured the delay that the capacity did not explain. When LTE's rate dips, our own queue is longer than the estimate says, and then it drains: that is a fall like any other.
The reach then hid up to 40 ms of real queue, and blunted the change detector on the very link that needs it most.

But a rate can only stretch a burst itself. It cannot hold up a packet that has none of ours before it. So each burst now counts for as long as it really took, and only delay that comes *between* bursts is a witness.
Such a wander moves bursts whole, so the capacity's estimators are not told of it.

| Percent of turns in time; stall in ms a minute | LTE | Phones | LTE of 0.4 to 3.2 Mbit/s | Light viewers |
|---|---|---|---|---|
| fd232922 | 97.2; 8 | 91.8; 71 | not run | not run |
| With the rule as it was | 96.6; 26 | 90.1; 116 | 94.8; 142 | 97.0; 15 |
| Without that rule | 97.0; 13 | 92.6; 83 | 95.1; 121 | 20.2; 13 |
| With no allowance for any wander | 97.1; 8 | 92.0; 61 | 95.1; 124 | 13.3; 14 |
| **Only delay between bursts** | **97.1; 8** | **93.0; 77** | **95.7; 119** | **97.7; 11** |
| That, kept from the capacity's estimators, and less half of the error within trains | 97.3; 9 | 92.3; 73 | 95.4; 118 | 97.5; 15 |

The last row's discount gained nothing, and was dropped. Keeping the wander from the capacity is a trade. With 16 ms before the bottleneck it took turns from 91.0 to 92.2%, and the stall from 24 to 15.
With 8 ms *after* the bottleneck, on the way forth alone, it took them from 91.9 to 88.6%, where they had been 88.4. It is kept, since a busy host or a tunnel usually comes before the last hop.

**A wrong guess:** that the playout delay, which no longer counts a camera's start, had a part in it. `playout.camera_start=0ms` changed nothing on phones.
And eight on a link had lost nothing: 98.1% with or without the allowance, and 98.2% in fd232922. The 0.7 points on seed 801 were probably noise.

## Neighbours

An oracle that told each sender that it was alone gave 97.6% at 8 ms and 95.0% at 16. So the test for neighbours was what bounded these links, and not the reach.
That test needs bursts that fill the link. A sender that has once backed off sends none, so it stayed at half of its link for good.

| Percent of turns in time | One way, 8 ms | 16 ms | Two on a steady link; least share | Two on one that swings |
|---|---|---|---|---|
| By dense bursts only | 87.0 | 30.7 | 96.5; 0.74 | 96.3 |
| Always taken to be alone, which is the oracle for the first two | 97.6 | 95.0 | 88.6; 0.51 | 88.1 |
| Or by runs of 30 ms in which nobody else sent | 95.1 | 92.2 | 77.0; 0.23 | 78.3 |
| **Or by how the gap after a burst gives way to its length,** from a slope of 0.45 | **97.0** | **91.7** | **96.3; 0.79** | **96.2** |
| That from 0.38 | 97.1 | 93.3 | 93.3; 0.66 | 95.3 |
| That slope alone, without dense bursts | 91.4 | 79.6 | 96.2; 0.85 | 95.9 |
| One test for both: the gap that the fitted line gives for a full link | 94.2 | 59.4 | 97.5; 0.76 | 96.2 |

Quiet runs are ten times as common under a wander as beside a neighbour. But they feed the loop: the larger flow sees them, grows, and silences the other.

The slope asks whether the delay answers to our own sending. Beside other flows, the gap before a burst that had to wait is their traffic, which is the same after a long burst of ours as after a short one.
On a link of our own the gap is idle time, and shrinks by what the burst grew. In recorded bursts the median slope was -0.69 under either wander, and -0.03 to -0.15 with two to four on a link.
It also corrects itself: a flow that wrongly grows fills the link, which flattens the slope. Light viewers have only 45% by the slope alone, so both signs stay.

On three more seeds, 0.45 still cost two on a steady link some fairness: a least share of 0.60, for 0.80 before and 0.77 with 0.5. So the threshold is 0.5, which costs 0.8 points at 16 ms.

**A camera's trunks.** The slope was first open to every sender, and two fault tests failed: trial 5000010209, and a split of the relays. In that trial, trunks on an uplink with no wander had a reach of up to 20 ms.
Gaps give way beside a *light* flow too, and a second home's trunk is one. Only feeds now read the slope, and both tests pass.
The trial's margin is thin in any case: a viewer returns from 31 s of outage to one live relay of four, which it dials in turn. 38d69a0d fails it with `cc.wander_gain=0`.

**What is left.** The sign needs bursts that vary in length, as a feed's do. The greedy and the even flows of `rate_control` stayed at half of their link in four runs of six at 16 ms.
A probe that fills the link for 70 ms would serve them, and was not built. Nor is there a sign for a one-way wander after the bottleneck: to a sender that fills the link, that *is* a changing rate.

## A policer whose rate swings

[Two earlier designs](wandering-delay.md#other-cliffs-on-the-map) left one untried: the shorter of the old hold and one that grows with the time for which the rate has been steady.

| Percent of turns in time; flicker; percent of packets dropped | A rate that swings | A steady one | Three behind a steady one, six seeds |
|---|---|---|---|
| As it was | 66.4; 4.6; 2.2 | 98.5; 3.3; 1.1 | 92.0; 4.1; 1.2 |
| **The shorter of the two holds** | **85.5; 6.0; 3.6** | **99.3; 3.4; 1.6** | **92.5; 7.8; 2.4** |
| That, and down to 1 s after rises | 88.9; 6.4; 5.6 | 99.3; 3.4; 1.6 | |
| The old hold, but 1.5 s for 10 s after a change by 1.6 | 80.9; 7.0; 4.8 | 98.5; 3.3; 1.1 | |
| Always 3 s | 88.9; 6.4; 3.9 | 98.7; 5.8; 3.2 | |
| Always 1.5 s | 94.0; 9.1; 6.7 | 99.0; 8.4; 5.1 | |
| Always 0.7 s | 94.7; 14.5; 11.9 | 98.7; 20.4; 9.6 | |

The price of the second row is twice the flicker and drops for viewers who share a policer. The fourth is in the commit "Try a short hold for a policer whose rate has swung". It also made twenty flows on a full buffer lose 13% of their packets.

A policer shows its rate only by dropping, so each faster search is paid for in loss. The last three rows are that curve. It flattens at about 95%, with an eighth of all packets dropped.

## What bounds far viewers

On three seeds, with RTTs of 150 to 280 ms:

| Percent of turns in time | With 1% of loss | With none |
|---|---|---|
| Links that swing | 90.2 | 92.2 |
| Steady links | 96.5 | 97.8 |

[The true rate, an RTT late, gives 90.7%](wandering-delay.md#what-an-estimate-can-gain). So the aim of 92% needs a repair of loss that is both perfect and free, or a reserve against falls, which cost more than it gained. No new design was built.

## What bounds a storm in which the first home dies

Everyone turns within 200 ms, and the first home is killed as the turns end. The call is recorded, on four relays.

| Percent of the storm's turns in time | 250 viewers, three seeds | 30 viewers, who are all on that relay; six seeds |
|---|---|---|
| No death | 97.7 | 97.6 |
| With the death | 90.2 | 41.1 |
| That, with an edge doubted after 40 ms of silence and not 70 | | 67.3 |
| The death comes half a second sooner | | 95.8 |

So the link's model has no part in it, and nothing lasts: the late turns are those of the dead relay's own viewers, whose chains are lost for the timeout and an RTT.
A shorter timeout [gives false alarms](viewer-failover.md#how-soon-to-doubt-a-silent-edge), and even 40 ms is far from the aim of 93%. Only a second relay that sent each turn's chains too could reach it in a small call, on links that a turn already fills.

## On fresh seeds, beside fd232922

This is `scripts/turns.py sim` on seed 901, with 9e114f6a, which still let trunks read the slope. So is [the map of links](../docs/dev/links.md).
There one-way wander has 98.3, 97.8 and 93.4% at 4, 8 and 16 ms, and wander both ways 98.2, 96.5 and 94.3%. The aims were 98, 97 and 93. Policers have 85 to 88%, where fd232922 has 67 to 69.

| Percent of turns in time; stall in ms a minute | fd232922 | Now |
|---|---|---|
| `swing` | 98.5; 4 | 98.4; 4 |
| `mobile` | 96.1; 11 | 96.6; 14 |
| `snap` | 99.8; 0 | 99.7; 0 |
| `hands` | 99.9; 0 | 99.9; 0 |
| Headsets | 100.0; 0 | 100.0; 0 |
| Drags | 99.8; 0 | 99.8; 0 |
| Flings | 100.0; 0 | 100.0; 0 |
| `storm` | 97.7; 4 | 97.8; 4 |
| `failover` | 98.2; 5 | 98.2; 4 |
| `far` | 89.3; 146 | 89.0; 163 |
| `rough` | 97.6; 6 | 97.1; 6 |
| Eight on a link | 97.8; 4 | 96.3; 2 |
| Three on a link | 97.0; 0 | 95.5; 1 |
| Policed | 98.9; 1 | 99.2; 0 |
| Rerouted | 98.8; 1 | 98.7; 1 |
| Radio | 95.1; 23 | 95.5; 27 |
| `cliffs` | 94.1; 8 | 93.9; 6 |
| Shallow buffer | 99.5; 0 | 99.9; 0 |
| Busy Wi-Fi | 97.7; 8 | 97.3; 7 |
| Both | 95.8; 11 | 95.0; 7 |
| Bloated buffer | 97.5; 3 | 97.1; 2 |
| Phones, slow camera | 79.9; 18 | 80.0; 14 |
| `mixed` | 97.3; 20 | 97.1; 18 |
| Tour | 98.5; 2 | 98.5; 2 |
| Offices | 95.3; 1 | 94.1; 0 |
| Phones | 91.4; 98 | 91.7; 90 |
| Meetings | 99.5; 1 | 99.2; 1 |
| Meetings, phones | 94.1; 1 | 93.6; 0 |
| Sport | 100.0; 0 | 99.9; 0 |
| `still` | 98.5; 3 | 98.3; 3 |
| `15fps` | 90.8; 2 | 90.6; 1 |
| `12x6` | 94.8; 6 | 95.0; 5 |

`far` newly fails `stall` on that seed, and `mixed` no longer fails `quality`. The cohorts that lost over half a point are small, so `rough` and `mixed` were run on seeds 902 and 903 too, with the final code. `cliffs` was not.

| The same, on those two seeds together | fd232922 | Now |
|---|---|---|
| Eight on a link | 98.2; 4 | **96.8; 5** |
| Three on a link | 96.8; 1 | 97.0; 1 |
| Offices | 96.6; 0 | 96.8; 0 |
| Phones of `mixed` | 92.8; 84 | 93.9; 88 |
| Meetings, phones | 95.1; 1 | 95.5; 1 |

**Eight on a link have really lost about a point, and the slope is the cause.** Run by themselves they have 97.9% in fd232922, 97.2% now, and 97.9% with `cc.sole_give=9`, which turns it off.
On four tuning seeds the loss was 0.2 points, so we saw it too late. A flow with an eighth of a link probably has bursts too alike for a sure slope.
The slope is kept, since without it a one-way wander loses 10 to 60 points. Asking that a feed use over a fifth of its link before it reads the slope would probably give both, and was not tried.

**One run of the map froze a viewer for 529 ms,** at an RTT of 150 ms with Wi-Fi's scans. That seed has 377 ms with `cc.wander_gain=0`. On eight more seeds the longest gap was 314 ms, against 443 with that setting and 444 in 38d69a0d. It was not traced.

**Real processes.** One run of 24 viewers with a one-way wander of 8 ms had 97.1% of 384 turns in time, and every guard. It is void, since the driver ran 5.1 ms late on a busy machine. There is no valid run.
