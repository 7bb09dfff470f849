# Events with a far catalog

## The problem

The ledger [stands still for six ticks after a break](usage-by-measured-time.md), so that relays can report what they have kept. It took any two ticks that were over 2.5 s apart for a break.
With etcd 200 ms away every step was that long, and [no event was ever made](bugs/no-event-was-made-while-etcd-was-far.md). The trials had a catalog that answered in no time, so none showed it.

## The options

The trials now give each request a round trip of up to 500 ms. One asks for a call's bill within 30 s of its end, while another call goes on.

| Option | Result |
|---|---|
| Fewer requests in a turn | It only moves the limit. A turn has eight round trips now, and about twenty when it stores a snapshot |
| Allow a step as long as the shorter of the last two turns | Built. It passed at 200 and 300 ms. At 400 ms a usual step took 3.2 s and one with a snapshot 7.2 s, so every seventh was a break, and the bill came 70 s after the end |
| Any step between two turns that have succeeded is no break | Not built. A machine that is paused for a minute has no failed turn, and its viewers would time out before they are reported |
| **The keeper vouches for the time in which it has held its lease** | Chosen. It renews that about every second of a long turn, so a gap of over 3 s shows a pause or an outage. It passed at 400 ms |

A catalog that fails for 2 s in every 6 makes true breaks, and those stopped the ledger too. So a break that is overtaken still settles at its own tick, and time then goes on up to its end.

## A wrong guess

Only the wait after a break seemed to depend on quick turns. But a keeper at rest also took every report to have come within 2.5 s, which a slow last turn makes false.
One trial of 50 billed 3 s too much so. A tick now says if the keeper's last look was longer ago than that.

## What is left

From a round trip of about 500 ms, the renewals are over 3 s apart. Other relays then take the lease, and events come late.
