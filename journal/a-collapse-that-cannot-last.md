# Keeping a large call's rush from collapsing it

**The problem.** A call of 100,000 [collapsed in its first seconds](a-prompt-home.md#the-second-run-collapsed) and never came back. That had been seen only on hundreds of machines.

## Showing it small

A home's work grows with the number of relays, so slow cores can stand in for many relays. In the simulator, 90 relays at 0.04 of the usual speed ask as much of a home as about 2,000 would.
With 2,400 viewers in 5 s, whole seconds passed in which nobody had a picture, and the camera changed its homes 15 times in 18 s. So it did with 60 relays at 0.03, where nobody had a picture in the last 5 s.

The home's messages showed the loop. It was sent 5,000 requests for assignments a second, for under 2,400 newcomers. Each who had no answer after 400 ms was passed to both homes again.
Relays [spared the homes](an-event-of-100000.md#a-home-that-is-swamped) only once the call had 2,000 viewers, and then by a fixed rate that knew nothing of the home's speed.

## What was built

1. **Requests have a window** ([`manners.rs`](../crates/relay/src/admission/manners.rs)). All relays together have at most 256 unread at a home, or two each. An answer frees a place, and the answer to a ping frees all. So a home that slows down is asked less, from the call's first request on.
2. **Only a newcomer who says that it is a guide skips that.** Where no token is needed, everyone may be a guide, so nobody had been paced at all.
3. **A burst of dials is deferred** after eight in one tick. A home used to defer only once 24 links were open, and by then it had shaken hands with all.
4. **Deferred work gets at most 25 ms of a tick.**
5. **A rushed home does not drain itself** for being late, until 10 s after the rush. Its successor would get the same work, and every relay's dial.
6. **Such a home does not dial relays that have dialled it,** nor any new one while it is overloaded. It used to dial dozens at once, and their answers stopped it for 2 s.

| One seed each | 60 relays | 90 relays |
|---|---|---|
| Before: seconds of 18 in which under a tenth had a picture; changes of homes | 7; 6 | 7; 15 |
| With 1, 3, 4 and 5 | 2; 5 | 6; 4 |
| With all, and overloaded homes asked only once in their patience | 0; 4 | 0; 4 |
| **With 1 to 6** | 0; 2 | 0; 1 |

The second row had no working window, for the reason in point 2. The points were not measured apart, and the fifth was made narrower afterwards, so that steady joins do not keep a slow home in place.
With all six the longest freeze was 1.1 s, against 8.6 s.

## Wrong guesses

- **That the camera must learn to keep a swamped home.** It already waits for one that says it is overloaded. Its changes came from new homes that stood still in their first tick, before they could say so, and most likely from homes that drained themselves. Its rules are unchanged.
- **That an overloaded home should be asked less than it reads.** At full strength 255 viewers froze in the two runs, at a third of it 89, and without it 487. Fewer were admitted in one, and it was not kept.

## What it costs, and what is left

- Newcomers wait instead. On these cores 890 of 1,200 and 511 of 2,400 were in after 18 s, and the rest had no answer yet. Without tokens there are no [blocks](joins.md), so each takes a request.
- On a cluster of over 128 relays, each passes a home two requests in a round trip. That slows newcomers in a far region, until their call has blocks.
- A home still hears ten messages about seats from each relay every second. One that cannot read those is swamped whatever it is asked.
- **None of this has run on real machines.** The simulator charges nothing for a home's search of its relays, and it cannot prove that no other loop exists.

## Small clusters have no window

With three relays the window spread 360 newcomers less evenly, and `a_big_call_spreads_over_every_shard_long_before_any_is_full` failed: the emptiest of six shards had 44 viewers, against 47 without a window and 39 with a quarter of it. So it applies only in clusters of over 24 relays, which are those that can crowd a home. How evenly it spreads a rush there has not been measured.
