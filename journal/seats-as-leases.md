# A seat is a lease

**The problem.** Admission kept room for 1.5 s, and a ticket lasted ten minutes. So tickets collected with a shared link could all be used at once, and take the room that honest viewers needed for a failover.
Five rounds of fixes added claims, firmness, bequests, ages that edges vouched for, and inquiries whether an edge lived: 772 lines and 13 constants. Three attacks still worked.

**Decided.** A seat has a lease on one feed. It counts against the relay that feeds it, for 30 s after the viewer has gone too. The ingest extends it to the seat's other connections, and takes it from a seat that is fed twice for 2 s.
A feed without a lease uses free room, and is stopped first.

| Option | Outcome |
|---|---|
| A short ticket that is readmitted when it lapses | It judges by clocks, and refuses an admitted viewer for lack of room. Not built |
| The ticket names its two relays | Every old ticket still names two. Not built |
| Each relay gives leases to standbys while it has room | Collected tickets take them all. That was the old claim |
| Older leases displace younger | Whoever came first displaces honest viewers: two of the three open attacks |
| **Two classes, and no ages** | All 19 tests with collected tickets passed unchanged at the first run, the three open attacks among them |

Seats with true leases can still leave their edges and crowd onto one relay. So leases cover at most 70% of a relay, and a feed that starts beyond that goes on without one. A fifth of each relay is thus always there for standbys that take over.

**The price.** A viewer who vanishes keeps a newcomer out of a full cluster for 30 s. One that says `leave` does not.
When failures leave less room than there are leases, the oldest viewers used to keep it; now whoever has been without a lease for longest is stopped. And the bearer of a shared link can still take as many true seats as admission has.
