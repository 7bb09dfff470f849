# A budget for each viewer

**Problem.** Traffic to viewers is about 86% of a service's bill at list prices, and nothing bounded it but the viewer's link.

**Decided.** Calls and tokens have `max_mbps`, a mean over any 10 s of all that a viewer is sent. A feed may send at once the most that still leaves nine tenths of the budget for every moment to come.
That is a token bucket of one second which forgets what has left the window.

| Question | Chosen | Why |
|---|---|---|
| What is counted? | Packets with their headers, parity and repeats | That is what is billed. Counting units alone would exceed the promise by about 7% |
| A bucket, or the sum of the last 10 s? | Both, after a plain bucket at first | The sum alone lets a viewer spend in 3 s what must last for 10, and then show the base. A bucket alone must refill at 94% of the budget to hold half a second |
| The relay's share of egress, which already caps a feed | Left apart | That cap limits each burst too, and a budget must let a turn go at the link's speed |
| A viewer who changes relay | Starts with no burst, and nine tenths of its rate | The other relay may have spent its own, and cannot be asked |
| How does a scenario set it? | The viewer asks for it in its hello | `sim` and `bench` have no tokens. A relay takes the least of the hello's, the token's and the call's, so asking can only lower it |

## What bounds it

The aims were 35.0 dB and 97% of turns for the hall on `swing` with 6.5 Mbit/s, and then 35.3 dB with 5.3. These are with the plain bucket and [priced tiles](pricing-tiles.md), on seed 101 with 40 viewers. A point of turns is noise.

| Oracle or change, each by itself | Mbit/s of units | dB | Turns in time, % |
|---|---|---|---|
| As it was | 5.46 | 33.31 | 94.7 |
| Headers and parity are free: a budget of 7 | 5.84 | 33.67 | 93.2 |
| And nothing is left unused: 7.5 | 6.22 | 33.99 | 94.9 |
| The link never falls: a steady 25 | 5.63 | 33.69 | 94.2 |
| All three | 6.52 | 34.56 | 92.7 |
| Nothing is fetched beyond the forecast | 5.41 | 33.68 | 95.8 |
| Every bit is sent that saves anything | 5.47 | 33.02 | 93.5 |
| **The window, in place of the bucket** | 5.57 | 33.34 | 93.8 |
| That with a burst of 0.6 or 1.5 s | 5.55, 5.58 | 33.34, 33.38 | 95.3, 95.0 |
| That with two or three times the price for a bit | 5.53, 5.41 | 33.33, 33.25 | 94.0, 92.1 |

So even a viewer who got all 6.5 Mbit/s as units, on a link that never fell, was 0.4 dB short. The limit was what a byte buys: 43% reached the screen, 20% lay beside it in shown tiles, 16% were chains and 17% were never used.

**A wrong guess:** that the unused sixth of the budget was the bucket's doing. Headers and parity are 6% of it, the link is under the budget for a sixth of the time, and the window won back only 2%.
It stays because it doubles the burst, which [a camera's own keyframes](passing-the-original-on.md) need.

The second design was [the planner of courses](courses.md), which knows each unit's size and treats the room as a stock. On the same runs:

| With courses | Mbit/s of units | dB | Turns in time, % | Flicker a minute |
|---|---|---|---|---|
| 0.6 s of the budget is kept for a turn | 5.35 | 34.01 | 95.1 | 1.4 |
| 0.3 s | 5.50 | 34.18 | 95.5 | 1.9 |
| 0.15 s | 5.57 | 34.21 | 96.1 | 2.0 |
| 0.6 s, with all three oracles | 6.41 | 35.20 | 94.2 | 2.2 |

It keeps 0.2 s. Against 0.6 that gains 0.5 dB on `snap`, 14 points of a storm's turns (45 to 59%), and 0.1 to 0.2 dB on `park` and `cliff`, whose flicker rises by a quarter.
It also delays a change-over to a camera's own stream under a tight budget, which showed that for 83% of frames in place of 97.

**The aims are missed.** On fresh seeds the hall has 34.3 dB and 96.5% with 6.5 Mbit/s, and 35.3 dB takes about 7.1 Mbit/s of units. Now 51% of the bytes reach the screen, 10% are chains and 12% are never used.
Only the oracles pass 35 dB, and neither headers nor falls of the link can be had for nothing. The largest part that is left is the 24% that lie beside the screen in shown tiles, which needs [finer tiles](grids.md), or else cheaper tracks.

**In a browser.** Two Chromium viewers of `lean` had a budget of 0.8 Mbit/s on links of 10, and their relay was killed. In their fullest 10 s they received 0.67 Mbit/s of units, by WebTransport and by a WebSocket alike.
The first try showed 4 Mbit/s: the player copies only the options that it knows into its worker, and the new one was not among them.
`web/test/browser/bytes.test.ts` sets a budget on a running server, and counts the bytes at the browser's network interface.
