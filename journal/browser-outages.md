# A browser that has lost its link must not dial

**Problem.** A native viewer dials 13 times a second through an outage, so that one handshake is always just under way when
the link returns. The browser dialled once a second, on the hearsay that browsers punish more. Nobody had cut its link:
the tests paused relays, whose kernels still answer TCP. `make measure-outages` now does (Chromium 156, Linux, a busy
32-core Xeon VM, round trip 40 ms unless said).

**What Chromium does.** It closes a WebTransport session after about 6.4 s without an answer, so every longer outage needs
a handshake. And each handshake that fails, or is given up, doubles a delay before all later ones, for five minutes. On loopback:

| Failed before | 0 | 2 | 4 | 6 | 8 | 10 | 12 |
|---|---|---|---|---|---|---|---|
| The next opens in, ms | 10 | 19 | 52 | 333 | 1,381 | 7,077 | 30,533 |

So once a second was already far too often. After cuts of 10 to 40 s, 17 of 18 viewers came back on a WebSocket.
Those have a penalty of their own, of 1 to 5 s, and the dialer gave attempts up after 4.

**Options.**

- *The native pace.* It would reach the longest delay within a second. Not tried.
- *Fast requests by HTTP,* which are not counted, each aborted after a moment. I expected this to work as dialling does. But
  an aborted request leaves its socket connecting, a host gets six, and TCP tries ever more rarely. With a request every
  150 ms, cuts of 7 s healed in 160 ms, and cuts of 43 s not within 5 s.
- *Requests that spend those sockets slowly.* Each host is asked once a second, and half as often for each request that is still
  open. In a model of TCP's retries, none of four other schedules did clearly better, and three ran out of sockets after a minute. **Chosen.**
  The request is for `/entry`, so the answer also brings fresh places. They used to be fetched only while the status was
  `connecting` or `lost`, so a page that waited for a camera never learned of relays that had restarted with new keys.

**Result.** The longest wait for a frame once the link is back, in ms. With a `+`, the edge was killed during the cut.

| Cut, s | Dialling each second | Asking first |
|---|---|---|
| 3, both relays killed | 268, 279, 299 | 422, 522, 550 |
| 10 | 443, 658, 1,006 | 353, 360, 535 |
| 10+ | 314, 426, 541 | 445, 513, 552 |
| 20 | 268, 392, 1,093 | 308, 402, 528 |
| 20+ | 264, 3,288, 7,518 | 404, 436, 671 |
| 40 | 552, 1,147, 2,755 | 375, 552, 1,083 |
| 40+ | 309, 1,008, 5,139 | 413, 728, 1,297 |
| 90 | 291, 1,008, 1,842 | 635, 1,059, 2,900 |
| 10, at 150 ms | 547, 737, 928 | 970, 1,223, 1,325 |
| 40, at 150 ms | 905, 1,335, 1,338 | 1,207, 1,748, 2,224 |

All 30 on the right came back on WebTransport. Cuts of 2 to 4.5 s, which the old connections survive, are alike in both: 52 to 546 ms
before and 52 to 310 after, in 30 runs each, the slow ones all near 3 s.

Those runs were made before the native viewer's scouts were ported. The ones after are alike: three for each cell, on a busy 32-core
AMD EPYC. With a `+` the viewer's relay is killed during the cut, and with two its standby too.

| Cut, s | Longest gap once the link is back, ms | Longest gap at the kill after that, ms |
|---|---|---|
| 1 | 105, 134, 138 | 67, 84, 118 |
| 3 | 53, 61, 539 | 71, 133, 172 |
| 3+ | 77, 85, 897 | 66, 103, 246 |
| 3++ | 390, 762, 793 | 83, 165, 182 |
| 10 | 345, 461, 714 | 58, 116, 128 |
| 20+ | 361, 418, 552 | 52, 73, 74 |
| 40+ | 573, 805, 916 | 52, 55, 63 |
| 105 | 591, 809, 1,177 | 52, 54, 64 |

**The price** is the request's two round trips, three with TLS, and WebTransport's one more than a plain WebSocket's. From far away that
is half a second, every time, in exchange for keeping datagrams and losing the waits of many seconds. Long outages still have a tail.
With three relays, 150 ms and the TCP of older kernels, `web/test/world.ts` gives at worst 3 s after cuts of 30 to 60 s, and 10 s if the
page's own relay has died too. Firefox and Safari have not been measured.

## Outages of minutes

**Problem.** After 105 s offline the picture was up to 30 s behind the network. Doubling the wait spends a host's six sockets in the first
half minute, and then all six are old together, and send a SYN only every half minute.

**Options,** in a model of the SYNs that leave. Each cell is the mean and the longest wait for the next SYN in seconds, with four relays
and Linux 6.5 or later, which retries once a second at first.

| Each host is probed | In cuts of 12 to 25 s | Of 50 to 130 s |
|---|---|---|
| Half as often for each probe unanswered | 0.2, 0.8 | 1.4, 8.4 |
| The same, at most every 22 s | 0.2, 0.8 | 1.2, 4.4 |
| At once, after 12 s, and then every 26 s | 0.3, 1.0 | 0.4, 2.8 |

The last never needs a seventh socket. But in Chromium it made short cuts worse: 1,047 and 1,239 ms after 20 s with the edge dead, where it
had been about 450. Chromium keeps requests with credentials on sockets of their own, so each relay now counts as two hosts. The answer to
such a request cannot be read across origins, and need not be: that it came says whom to dial. With both, the same cut took 361 to 552 ms, and
105 s took 591 to 1,177. **Chosen.** A single relay has only those two sets of sockets, and waits of up to 4 s remain (6 s on older kernels).
Nothing else that a page can send is both free of penalty and cancellable; an ICE check would be, if relays answered STUN.
