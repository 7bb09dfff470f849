# Crowded links: everything gives way to the base

A link is *crowded* for a feed whose share is under 35%, and under six times the base. That takes three viewers or more, or a download. Jitter alone seldom lowers a share so far.
A feed that has lately used over half of the link is exempt for 10 s: a queue that appears then is more likely a download's. So is one behind a radio with batches of over 15 ms.

| On a crowded link | Why |
|---|---|
| Only the base keeps the floor of twice its bitrate. Tiles go within the share, less all that the voices need | Tiles and voices together took more than the link had |
| The queue's target rises half as fast. An overload begins at 55 ms or at heavy loss behind any queue, and cuts the share to 0.6 of what passes | All feeds send a keyframe at the same moment, and need the buffer for it |
| After an overflow a burst may be one packet | Two packets from each of eight feeds are more than 60 ms of 2.4 Mbit/s |
| Beside a download a feed competes for at most 0.7 of its usual share, and stops if holding back at heavy loss drains the queue | Feeds that competed kept the buffer full after the download had ended |
| The relay tells the viewer, which then counts on 2.5 times the base | Its delay covers a keyframe, it asks one relay at a time, and a new relay starts slowly |

Three rules hold on every link. A feed waits 3 s, not 1, before it competes, unless it had the link to itself. A newcomer's chain goes no faster than slow start, or six times the base.
And a newcomer whose packet has waited 7 ms behind others' holds its tiles for 300 ms, once, so that it sees the queue empty. That last did the most against freezes while viewers join.

Two viewers behind one policer see only the line's rate too. A viewer that a policer leaves under 3.5 times the base is told the same as on a crowded link.

All figures are simulated, on seeds that nothing was tuned on: 28 before, and 100 after.

| Scenario, as in `crates/lab/tests/freezes.rs` | Runs with a freeze, before | Now | Gaps over 300, 400 and 500 ms, now | Stall, ms a minute | Age, ms |
|---|---|---|---|---|---|
| Eight on 3.5 bases each, four voices, one failure | 93% | 1% | 17, 7, 3 | 18,100 to 450 | 579 to 334 |
| The same with four on each of three links | 89% | 1% | 8, 2, 1 | 8,300 to 180 | 415 to 345 |
| Twelve on 3.1 bases each, a buffer of 400 ms, no voices | 29% | 0 | 0, 0, 0 | 6,500 to 120 | 410 to 333 |
| Eight on 2.25 bases each, a buffer of 60 ms | 82% | 4% | 102, 21, 6 | 7,100 to 1,400 | 380 to 344 |
| [Far viewers on twice the base](bugs/far-viewers-on-twice-the-base-froze.md), five pauses | 89% | 7% | 73, 24, 9 | 4,000 to 1,700 | 562 to 832 |
| The same on 3 to 4 bases (100 seeds before too) | 1% | 2% | 10, 4, 2 (were 38, 8, 1) | 760 to 690 | 456 to 472 |

**Cost.** On seeds 501 and 502, turns in time are 97.83% on `swing.toml`, 93.41% on `mobile.toml` and 97.05% on `failover.toml`, where they were 97.83, 93.42 and 96.90. Stall and age are unchanged there.
Viewers on a crowded link that did not freeze before see a picture 30 to 60 ms older, and two behind one policer 85 ms older. Lone viewers under jitter or batching
[were taken for crowded](bugs/jitter-made-a-newcomer-cut-its-share.md) at first. With four on a link, voices miss 49% of their packets, where they missed 36%; with eight, 18% where they missed 32%.
Beside a download a feed keeps 19 to 42% of the link, where it kept 23 to 42%. But in a buffer of 50 ms it keeps 7 to 14%, where it kept 18 to 38%: there a download looks like a crowd.

**Tried, and no gain:** backing off three times as fast; a lower limit for overloads in slow start; ending slow start at the share that passes; a longer silence timeout; no copies of repairs in an overload.
Taking heavy loss for an overload at any queue hid policers. Stopping all voices in every overload ended most freezes by itself, but cut off speech for longer. Starting every viewer without tiles at 1.5 times the base slowed lone viewers back from an outage.
