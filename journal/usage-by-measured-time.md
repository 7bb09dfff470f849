# Usage goes by when it was measured

## The problem

The [first ledger](events-and-usage.md) applied reports in the order of their arrival, and counted timeouts in the keeper's own ticks. Independent tests showed what follows from that.

| Case | True | Billed |
|---|---|---|
| `serve` is stopped for 60 s | 20 s | 82 s |
| One home is cut off from etcd | One call of 45 s | Two, of 45 and 39 s |
| etcd is restored | One call of 20 s | Two, of 20 and 15 s |
| One relay's clock is 180 s ahead | 25 s | 204 s |
| A viewer's relay is restarted 20 times | 100% of its bytes | 67% |

## What was chosen

**One timeline.** A report reaches the catalog between two ticks of the keeper, and says how long it had waited. That places it to about a second, with no trust in its relay's date.
The ledger applies reports in that order, and its timeouts go by that time. After a break in the ticks it waits for six more, and believes the break only as far as every relay's own clock does.
A relay that is sending a backlog holds the time back. So a backlog is folded as it would have been live.

**Closing once.** A stay waits for two minutes for a silent relay that has the last word on it. The times of closed stays and runs are remembered for two hours, as sets of intervals.
A later report adds only what those sets lack, and that is told as `usage.added`.

**Relays are the witnesses of a restore.** Each keeps the number of its last report and the id of the last event, and compares them with the catalog every second.

## What lost

These were reasoned through, and not built.

| Option | Why not |
|---|---|
| Remember ends for longer, and drop late reports | It ends the double bill, but a viewer at the relay that was cut off is billed 5 s for 45 |
| Hold all events until every relay has reported | One dead relay would delay every call's events by the whole wait |
| Add up each relay's own intervals, with no common time | Two tabs and two homes overlap, and the seconds before a relay's death would be missing for a viewer who carries on |
| Place intervals by the relays' dates | A clock that is 30 s behind makes two of them overlap, and the bill 30 s short |
| Drop the ledger when the catalog's epoch changes | `catalog rebuild` changes the epoch and loses nothing. A lost etcd also looks like a new cluster, so `may_be_short` could not be set |
| Hand reports to a peer that reaches etcd | It mends only one kind of cut, and the ledger must bear lateness anyway |

## A wrong guess

I took the runs of one call to be apart by construction. The seeded test found otherwise at its 538th seed, with 394 live seconds for 383.
A take that was given up for lost went on as a second run, and late reports then extended the first run over the second. A call now has one set of live times for all its runs.
Sixteen of 20,000 seeds then showed that I bridged gaps too readily: from one take to the next, across a call's end, and backwards from a stay to a late reading. None of those is bridged now.

## What it costs

- Events come about 6 s later after an outage of the catalog or a change of keeper.
- A viewer that dies together with its relay is reported after two minutes, not 20 s, unless that relay is started again. Its call's end waits for that.
- Each relay reads two keys a second while it has nothing to report, and syncs one small file at most once a second.
- The ledger's snapshot has about 50 bytes for each stay of the last two hours.

## What is left

- If both homes are cut off from the catalog for over two minutes while another relay is not, the call ends and starts again. Its totals are right.
- `call.ended` does not wait for a relay of which the ledger has never heard in that call. Its viewers come as additions.
- A restore that takes every relay's folder back too has no witness.
- A report's wait is measured by its relay's wall clock, so a step of that clock during an outage misplaces the backlog.
