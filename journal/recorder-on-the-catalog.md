# The recorder rests on the catalog, and compares a take only when something has happened

## The problem

No relay could know that a take had no more frames. Witnesses, stamps, testimony, leases between neighbours, tails and proofs each guessed at one case
of that, and eight known issues were still reads that were short in silence. Recorders also formed a full mesh, compared stored takes at each new
connection, and placed copies without regard to zones or regions.

## Noticing a death without a mesh

Repair must not need the catalog, and an idle recorder should talk to nobody. Those seem to exclude each other.

| Option | |
|---|---|
| Only the catalog's audit prompts repairs | No stored take is repaired while the catalog is down. Kept only as the second line |
| Each relay watches its two neighbours in a ring, and announces a death | A third kind of failure detector, and a handshake with everyone at each death. Not built |
| Visit parked peers in turn, as before | 36 QUIC Initials a second for each of 100 relays |
| **Dial a partner unless the catalog shows that it runs** | Chosen |

One rule then covers a dead partner, a partner that is cut off from the catalog, and a catalog that is down. The mesh of heartbeats returns during an
outage, but no take is compared for it. The price is that a stored take's repair begins some seconds later in a small cluster.

Two first tries were wrong. Taking the catalog's word for a partner's restart made 242 comparisons where 180 would do, since the catalog names the
old boot for a moment. Now only the partner's own word counts, and the catalog's only makes it be dialled. And dialling a dead partner until it returned
cost each of 99 relays four handshake packets a second. Now it is dialled only while some take is short.

## What a relay believes of a camera

A camera's word for its saved frames used to be kept, so that reads failed when only the camera remembered them. The catalog now remembers, so only
receipts count. That opens a hole: a new home could archive a closed manifest that lacks the frames of earlier homes, which a read of the archive alone
would call never saved. Holding back the take's `settled` mark until all is proven would make archiving wait for the catalog. Holding back its end for good would
strand a take that has been retired. So only the end waits, and only until the take's record has been read.

A camera can still fail whole-call reads of its own call, by saving frames without their chains. That cannot be mended without breaking a promise: the
frames were confirmed and cannot be decoded, and a read that passed over them would be short in silence. The call's other takes can be read by number.

## Zones

Frames are grouped by the relays that hold them. A group wants three relays and two zones, and a new copy prefers a further zone. Without the catalog
that preference tried a dead zone's 20 relays two at a time, and missed the 10 s for a repair. A relay that has not been heard, in a zone where another is down, now comes last.

## The third copy that never came

[That bug](bugs/a-third-copy-was-not-made-after-overlapping-cuts.md) left the last 79 frames of a take on two disks. One holder makes the third copy, and the other
helped only with frames four seconds older than its newest. If the first could not reach the third relay, a take's last four seconds were never overdue. A test with that cut
left 100 frames of 250 behind. All frames are now overdue once a take has stood still for as long. The original run cannot be repeated, so this is its likely cause, and not a proven one.

## Figures

Real relays and etcd, on ten cores of a busy machine. Each is of one run, and the later ones are of the `dev` profile.

| | Before | After |
|---|---|---|
| Saved frames lost with a zone, after an outage of another (12 relays, 200 calls) | 1,200 | 0 |
| Local calls with a replica in another region, of 60 | 55 | 0 |
| An idle relay among 100, with 1,000 takes stored: share of a core | 8.5% | 0.7% |
| Packets a second that it is sent by other recorders | 917 | 0 |
| Memory of a relay with 100,000 takes | 1.1 GiB | 229 MiB |

After a restart of 45 relays with 6,000 takes each, a recorder is back at 1% of a core within 24 s.
The memory was 255 MiB at first. The sets that a start soon empties had been allocated among the takes, and left holes in the heap. Building them apart gained the rest.
