# New standbys in half a second

## The problem

After a zone's death under 100,000 viewers, [the last had two relays again after 4.4 s](where-the-time-goes.md), where the limit is 244 ms. A second failure in that time can freeze a viewer.
Nearly all of it was the viewer's own timers: up to 1 s until its next check of an idle standby, 250 ms for a repeat, 800 ms to give it up, and up to 400 ms at random before it asked.
The aim was 1 s for the last viewer, without more false alarms or idle packets.

## The design

1. **The edge shows that the link is up.** The 800 ms were long enough for a silence to be the viewer's own link. But while the edge is heard, it is not. So a check whose answer is overdue is repeated with every other report,
   and the standby has failed once 80 ms of those have had time to be answered. A viewer whose edge has died has been checking that relay all along, so it knows as it switches.
2. **One viewer's news is everybody's reason to look.** When a viewer asks for a standby and names a relay to avoid, or the camera leaves a home, the shard sets a flag in one heartbeat to each viewer of the call. Each then checks its own standby.
   Nobody is moved on another viewer's word, so a liar costs the others at most four checks a second.
3. **The edge spaces the requests, so the viewer need not.** They wait their turn in every call, where a small call dropped the excess. A shard answers one in 2 ms, and one in 8 as before while it is short of CPU.
4. **A home avoids the failed relay's zone,** as the edges of large calls did already. It takes 750 ms to miss a relay, and viewers now ask before that.

A viewer on a thin or crowded link, or among overloaded relays, keeps the old timers. There a handshake can cost the picture, and a late answer is no sign of death.

## Results

All figures are simulated, on seeds 2001 to 2003, beside a322ce73. Links have 0.3 to 0.4 Mbit/s and round trips of 20 to 60 ms. Times are milliseconds from the death until a third relay has accepted the ticket.

| Who dies | Before: median, p99, last | After | Over 1 s, before and after |
|---|---|---|---|
| A zone of nine relays, under 2,200 viewers | 1,501; 2,565; 2,764 | **555; 896; 1,603** | 99.8%; 0.7% |
| The same under 300, the worst of three zones in each column | 1,495; 2,615; 2,758 | 576; 900; 1,640 | 97%; 0.3% |
| One relay that is no home, under 300 | 1,275; 2,243; 2,286 | 509; 977; 986 | 96%; 0 |
| A zone, under 30 calls of 2 to 12 | 1,488; 2,565; 2,617 | 624; 1,053; 1,558 | 100%; 1.4% |
| Only the idle standby of five viewers | 1,984; 2,414; 2,414 | 810; 1,003; 1,004 | 15 of 15; 1 of 15 |
| A zone, under 300 who are 120 to 200 ms away and lose 1% | 1,796; 2,794; 3,134 | 989; 1,465; 1,838 | 94%; 47% |

**So the aim holds for 99% of viewers, and not for the last.** The stragglers that we traced had kept the old timers without any overload, so they took their links for thin or crowded. They had joined a few seconds before, and a viewer believes a word of crowding for 10 s.
On cores of a quarter of the speed, which the death overloads, the median is 1,273 ms and the last 3,069, against 1,873 and 3,264. The longest gap there rose from 203 to 317 ms, in two runs.

| By itself | Effect, with 2,200 viewers unless it says otherwise |
|---|---|
| The quick checks and the flag, in a first form, on tuning seeds | Median 1,515 to 736 ms |
| One answer in 2 ms in place of 4 | Median 730 to 544 ms, and p99 1,351 to 876. Freezes (0), the longest gap (214 ms) and the relays' CPU were the same. On the slow cores the two runs were identical, since those keep to 8 ms |
| Avoiding the failed zone, measured together with that pace, under 1,500 viewers on tuning seeds | p99 1,451 to 866 ms. A viewer that is given another dead relay loses 450 ms |

## What it costs

The relays' CPU over such a run of 9 s rose from 10.5 to 10.8 s. The longest gap after the death rose from 82 to 94 ms at p99, and nobody froze.
False alarms were counted as dials beyond the first two, in 80 minutes of watching without any fault. Packets are those to a viewer in a second, and include other changes to the planner.

| Link | Dials, before and after | Packets |
|---|---|---|
| 10% loss | 3; 2 | 171; 171 |
| 20% loss | 28; 32 | 178; 179 |
| 5% loss in runs of eight | 13; 18 | 168; 170 |
| LTE traces, with a buffer of 600 ms | 0; 1 | 269; 274 |
| A WebSocket that loses 3% | 5; 6 | 204; 206 |
| 250 to 400 ms away; an upload that queues 400 ms | 0; 0 | 2 more |
| A round trip that jumps between 20 and 300 ms | 0; 0 | 154; 160 |
| Thin, swinging, shared, policed, or with gaps of 300 ms | 0; 0 | The same |

## What failed, and wrong guesses

- **Shorter timers alone** [reach 2 s](a-million-seats.md#standbys), and cost every idle viewer packets.
- **A viewer's `switched` as the sign of a failure.** False alarms send those all the time, and whoever has really lost its edge asks for a standby at about the same moment.
- **The flag put all keepalives in step.** A death just after a joint check then went unnoticed for a second, however many viewers there were. A joint check now leaves the keepalive where it was.
  A phase drawn by a hash was built too, and gained nothing that we could measure. It also redrew every seeded test without a fault, and one of those then failed, as it does on a fifth of all seeds.
- **Each new sign postponed the flag that had just become due,** so in a stream of requests most viewers never got it.
- **Asking at once for every new standby.** The random wait had also let a standby that was cut off for a moment recover, and a guide then left its relays for nothing. It stays for a standby that still answers.
- **The same wait over TCP** gave 27 false alarms where there had been none, since one lost segment holds up all checks. It is 270 ms longer there.

## What stands in the way

Half of the 550 ms is three round trips and a handshake's bytes on a thin link, and the rest is the checks. A few viewers whose idle standby is no home and nobody's edge must still wait for the first of their keepalives, which comes to 1.4 s for a lone one.
That relay's parent misses its feedback much sooner, and could tell the edges. It was not built, since it adds to a home's work at its worst moment.
