# A budget for each viewer

**Problem.** Traffic to viewers is about 86% of a service's bill at list prices, and nothing bounded it but the viewer's link.

**Decided.** Calls and tokens have `max_mbps`, a mean over any 10 s of all that a viewer is sent. A feed keeps it with one token bucket, which holds half a second of the budget.

| Question | Chosen | Why |
|---|---|---|
| What is counted? | Packets with their headers, parity and repeats | That is what is billed. Counting units alone would exceed the promise by about 7% |
| A bucket, or the sum of the last 10 s? | A bucket | The sum allows the whole budget, where the bucket refills at 94% of it. But it lets a viewer spend in 3 s what must last for 10, and then show the base. It was not built |
| The relay's share of egress, which already caps a feed | Left apart | That cap limits each burst too, and a budget must let a turn go at the link's speed |
| A viewer who changes relay | Starts with an empty bucket | The other relay may have spent its own, and cannot be asked |
| How does a scenario set it? | The viewer asks for it in its hello | `sim` and `bench` have no tokens. A relay takes the least of the hello's, the token's and the call's, so asking can only lower it |

**In a browser.** Two Chromium viewers of `lean` had a budget of 0.8 Mbit/s on links of 10, and their relay was killed. In their fullest 10 s they received 0.67 Mbit/s of units, by WebTransport and by a WebSocket alike.
The first try showed 4 Mbit/s: the player copies only the options that it knows into its worker, and the new one was not among them.
