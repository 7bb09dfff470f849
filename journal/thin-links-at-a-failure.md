# Thin links at one relay's failure

**Problem.** Seven known issues had viewers freeze when one relay failed and some link had little to spare. Earlier attempts had mostly changed constants. This time we read the packets of about forty freezes.
In most, the thin link was busy with something other than the frame that the viewer waited for.

All figures are simulated, with the scenarios of the tests in `crates/lab/tests`. This table has seeds from 1000 on. The changes were chosen on seeds from 0 on, though the later seeds showed two slips in the code.
All rows but the first were measured before the second change under "Tried" was taken out.

| Scenario | Runs | With a freeze | Gaps over 300 ms | Mean age, ms |
|---|---|---|---|---|
| A relay loses half of what it sends; far viewers on three times the base | 80 | 5 to 0, and 2 of 320 | 47 to 10 | 538 to 525 |
| Both homes die; far camera and viewers (over 1 s) | 40 | 40 to 0 | 840 to 705 | 884 to 560 |
| The camera returns to eight on four times their bases | 80 | 21 to 0 | 469 to 85 | |
| The same on 2.25 times | 40 | 37 to 13 | 721 to 205 | |
| The ingest loses large packets; uplink of three times the base | 80 | 62 to 8 | 409 to 52 | 417 to 751 |
| The same on six times | 80 | 14 to 4 | 44 to 18 | 330 to 411 |
| Ten ingests are killed; far uplink of 2.1 times the base | 24 | 20 to 6 | 180 to 39 | 608 to 836 |
| The same on three times | 40 | 7 to 1 | 73 to 13 | 463 to 651 |

## Causes and changes

| Cause | Change | By itself, on the earlier seeds |
|---|---|---|
| The test of a lossy edge needed more packets than a thin link has in a second | It needs fewer there | 8 of 100 to 0 |
| A camera on a thin uplink dialled its dead homes first, and then sent two new ones the chain at once | Others are dialled first, and the first new home stays ahead | Longest gap 1,535 to 1,094 ms |
| The chain's first 45 kB, which viewers had, went before the frames that they lacked | The missed frames go first | Then to 531 ms |
| When a camera returned, all feeds on one link hurried, repeated their keyframes and resumed tiles together | For 2 s they do none of that while far behind, and on a crowded link they go a packet at a time | Gaps 493 to 104 |
| A viewer at a stranded relay dialled the same relay, and asked it twice | It does not | Gaps 420 to 373 |
| One packet makes a queue on a thin uplink, which excused a starved ingest's losses. Its retransmissions then crowded out the second home | Large packets that are lost behind under 100 ms of queue count, and a starved ingest gives way | 32 of 40 to 26, which may be chance |
| A viewer whose own link was unmeasured ignored the camera's uplink in its delay | It heeds it | 35 of 50 to 13 of 60 |
| Viewers stayed at a starved edge although the standby said that it had the frame | They ask the standby at once | Not measured alone |
| The recording's backlog went beside a new home's handshakes, and filled the buffer | It waits, for up to 3 s | 9 of 50 to 4 |
| The delay covered one crossing of the uplink | Up to 300 ms more, where a unit takes over 260 ms | 20 of 24 to 7 |
| After a change of edge, the old one's last packets were thrown away with its connection. The new one sent them again, at a rate that their queue had halved | They are read, and the viewer tells the new edge what has come | One slow relay's seed, 579 to 409 ms |
| With a second of delay, one lost packet was a silence, and the standby's burst overflowed the link | Such a viewer waits up to 250 ms longer | With the row above, 26 of 160 to 11 |

**Cost.** The older picture in the first table, on thin uplinks alone. Saving there can lag by up to 3 s more at a change of home. On a crowded link, tiles return by slow start after a camera's outage.
On two seeds, the rows of `scripts/turns.py` are between 0.8 points under 979a6056 and 1.2 over. With 12x6 tiles `sharp` failed, which it had not on those seeds.

## Tried, and not kept

- Stopping the edge at every hedge on a thin link: none froze at a lossy relay, but 17 of 50 runs for 12 where the viewer's own link lost 8%.
- Stopping it only after heavy loss: none froze there either, but viewers whose own links fell changed relay for nothing, in 2 of 6 runs.
- The longer silence, or stopping a lossy edge, on crowded links too: 4 of 24 runs of a crowd that joins together, for 1.
- Pacing a returning crowd without slow start afterwards. Each feed took the calm link for its own, and 490 packets overflowed in place of 110.
- Pacing it at 1.6 times the base: better on 2.25 bases (26 of 40 to 14), and worse on four (3 of 80 to 7).
- Leaving a starved ingest without waiting for the second home to be ahead: 12 of 60 to 23.
- Up to 600 ms more delay for the uplink: 4 of 24 for 7, and a picture 240 ms older still.
- For [rough uplinks](bugs/rough-uplinks-freeze-viewers.md), in 200 runs each with jitter and with bursts of loss, where 6 and 12 freeze: no spare copies behind a queue (6 and 9);
  with that, the ingest waits for the second home's burst (5 and 11), or only its tiles do (3 and 10). None is beyond chance. At a flooded start, one trace showed a queue of 130 ms that was there from the first packets.
- For [the order of sacrifice](bugs/tiles-outside-the-view-outshine-the-focus.md) on far lossy phones, in 18 runs each: `narrow_cover_worth` at 0.25 and `least_chance` at 0.1 left 7 runs under 99%. Parity groups of 8 in place of 20 left 2,
  with 82% of turns in time for 76%. That is the lead. What it costs on other links was not measured.

## Left

- The rates above that are not zero. With only three relays, viewers can still wait 1.5 s when both homes die.
- The simulated stream resends all that is unconfirmed at a timeout, where QUIC sends two probes. With two probes, [the shaper with a large bucket](bugs/a-camera-floods-a-shaper-with-a-large-bucket.md) froze 1 run of 8, not 7.
  So most of that issue is the model's. The model was not changed.
