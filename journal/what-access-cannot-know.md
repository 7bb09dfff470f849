# Faults of access that no relay can tell from the right case

**The problem.** Some known issues of access were still open after the others had been mended. For each we looked for two histories in which the deciding relay gets the same
messages, and in which the promises ask for opposite answers. Where there is such a pair, no rule mends the one without breaking the other. Each keeps its expected failure.

| The fault | Its twin, which must get the other answer | What we weighed |
|---|---|---|
| A removed viewer's second seat passes a lock | That seat is a stranger's, who was in a tunnel at the lock and must keep it. A shared link and a closed window say no more than that | Having absent seats knock after each removal was [once the rule](seats-and-locks.md): it puts out the honest, and a second window need only stay open. An id in the browser's storage is gone in a private window |
| A cut keeps a guide's removal from the homes and the catalog | The guide's relays have died, and nobody has been removed. Viewers must stay, and newcomers get in | Seats that the guide must renew would end every call whose guide's relays fail. The order is never confirmed meanwhile |
| With no catalog and no folder left, the lock is lost | A new cluster's first call, on a link that was signed beforehand | If shared links knocked without a copy, they would knock in every new call. With a catalog they do wait, since it will say which case this is |
| A relay whose clocks stood still brings an old lock | That relay was cut off with the guide, who kept the run going, while the camera restarted on the other side. Its lock is then the true one | A mark of the run's end in each folder would void that true lock. A wrong lock is seen and can be undone, and a wrong unlocking cannot |
| A thief stays in when a leaked key is retired in three steps | An honest viewer, whom those steps exist to keep. The thief can sign the very same token and ticket | Putting out tokens that have not expired at the third step catches only a thief who signs a long one. One step puts out both |
| A lock is not confirmed once the camera and one home are dead | Those two are cut off together, and still admit | Not waiting for a home that has left the member list would confirm a lock that does not hold. It is stored, and acts at every relay in reach |
| A repeated SRT handshake is admitted while the catalog is silent | A camera's own first handshake, since SRT has no challenge | Refusing both would stop encrypted cameras whenever etcd is down |

Two limits are of size. A lock on 100,000 seats takes up to 400 kB, and a ticket must fit a first message. So its outline either names some seats that had left, or
shuts out some whose viewers are away. It counts only when no folder and no catalog is left. And a run's 4,096 rulings are a stated limit, beyond which the API answers 409 and the guide's page says so.
Locking the call by itself at that point would not put anyone out.

**What a second reader found.** The pairs show only that nothing which was then stored or sent tells the histories apart. Three of the faults had partial fixes: [relays now remember SRT handshakes](bugs/an-srt-handshake-was-repeated-without-the-catalog.md),
[a second tab goes by the removed ticket](bugs/a-removed-viewers-other-tab-came-back.md), and [the catalog keeps a run's end](bugs/an-old-lock-came-back-after-a-day.md).
A lease on admitting by shared links would let a lock be confirmed without a dead home. We have not built it: to a home, a cut from the catalog looks like an outage of etcd, in which newcomers must still get in. The present answer, 503, is true.
