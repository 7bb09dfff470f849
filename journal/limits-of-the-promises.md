# The promises at their limits

[The promises](../docs/promises.md) state their conditions without figures. These are the runs that set each condition, as of commit d27cc9a.
Later entries on failover and replication, and [The base first](the-base-first.md), supersede them where they differ.

## 1. Whole sphere

**Not promised:**

- *500 ms where one keyframe of the base takes most of that.* From a fixed camera a keyframe is about 0.7 s' worth of the base at
  30 frames/s, and 1.4 s' at 15. Our encoder keeps each under a second's worth of a base of only about 0.2 Mbit/s.
  The synthetic source, whose base is four times that, [halves them](base-keyframes.md) unless it is given `--whole-keyframes`. Take a 60 Mbit/s camera at
  15 frames/s, viewers on 3 Mbit/s up to 150 ms away, and five kills (`scenarios/audit-still.toml`). None of 60 new simulated runs had a freeze, but the
  longest gap was 467 ms. A death and a lost packet under the same keyframe can still make one, and so can one of them on a thinner link.
- *500 ms on paths of 250 ms and more that lose 1% or more.* Twenty simulated runs of 200 such viewers, with four kills each,
  had no freeze, but their longest gap was 492 ms.
- *500 ms after the viewer's or the camera's own link comes back*, from far away. Both heal by themselves, and nearly always in time. But if both its relays have
  failed meanwhile, or 30 s have ended its connections, a viewer needs a handshake, a request and a keyframe. And its link may come back far thinner. Of outages 100 to 150 ms away, most
  of them ending near a relay's failure, one in 5,000 took longer than 500 ms, and about 700 at most ([Coming back to a cluster that has changed](failover.md#coming-back-to-a-cluster-that-has-changed)).
  The trials' outages of half a minute have round trips of only up to 75 ms. Dials get a quarter of the link, so with a base of 0.1 Mbit/s
  on a thin link, and both relays dead, a scripted test takes 1.2 s.
- *500 ms after a browser's link comes back from 6 s or more, or to find both its relays dead.* Chromium has closed its
  connections by 6 s, and punishes a page that dials in vain, so the page asks by HTTP first. On a round trip of 40 ms that took 0.3 to 1.2 s
  after outages of up to 105 s, with four relays. In a model of Chromium's worst case, with a single relay, it takes up to 6 s
  ([browser.md](../docs/guide/browser.md#when-the-link-is-cut)).
- *500 ms when a far link falls to three times the base under a keyframe, and the edge dies or the repair is lost as well.*
  `scenarios/moves.toml` is made to provoke that. On 30 new simulated seeds each with drains, kills and pauses, the longest gap was 311 ms.
  On an older seed it is 443 ms, for a viewer that has only just joined ([When a link falls as its viewer changes relay](failover.md#when-a-link-falls-as-its-viewer-changes-relay)).
- *500 ms for many viewers behind one link that falls.* With eight on a link that swings between 3.4 and 25 Mbit/s every 1 to 3 s, 115 ms away, and one kill,
  about one viewer in 35 freezes in 10 s. The link carries three times their bases, so **this breaks the promise** ([congestion-control.md](congestion-control.md#freezes-on-shared-links)).
- *A camera that restarts.* Viewers follow its new take as soon as it has connected.
- *Sharp tiles within a second of a failure, for every viewer.* On `audit.toml` in the simulator they are back in about half a second for the median viewer of a dead relay,
  and in 1.4 s at the 99th percentile. Of turns made just as the ingest dies, 9 to 26% are late ([viewer-failover.md](viewer-failover.md#what-is-left)).
  The tests are `crates/lab/tests/sharp_again.rs` and `tiles_are_back_within_a_second_when_a_home_is_cut_off_from_the_other_relays`.

**Random trials that fail.** On commit d27cc9a, all 2,000 from `panorelay chaos --from 74000000` pass. Of 900 other new ones, which include the harder families, two failed.
On 89d19a9, two of 2,040 new ones fail ([viewer-failover.md](viewer-failover.md#trials)). Of 20,000 later ones, six froze a viewer, and 7088000845 of those has been mended since. These are the known freezes.

| `panorelay chaos --replay` | What happens |
|---|---|
| 7088000155 | Eight viewers share a link of about 3 Mbit/s, some 115 ms away, and change relay together. Each new feed soon sends at nearly the whole capacity, and hears of its losses 370 ms later: a gap of 544 ms ([congestion-control.md](congestion-control.md#freezes-on-shared-links)). **This breaks the promise** |
| 88003334 | An edge is paused for 256 ms, and wakes just as its viewer turns to the standby. Both then send the same keyframes down a link of 0.49 Mbit/s, 118 ms away: 566 ms. **This breaks the promise** |
| 9723 | It passes, but not under every harmless variation of the constants (`--set cc.max_burst=22.1ms`). After a partition heals, the network card of a full relay of 10 Mbit/s drops packets for 0.7 s, among them over half of the viewer's keyframe and then some repairs. The viewer's own buffer is not the cause |
| `sim scenarios/thin.toml --seed 83`, a pinned test | It passes, but with no slack. On commit 4d4f042, where a home's answer to `Assign` was a few dozen bytes longer and nothing else differed, a viewer froze for 587 ms as a relay was killed. The answer is short again, and the cause has not been found. **It would break the promise** |
| 6061000063 | It passes, with gaps of about 450 ms. On some earlier builds jitter tripled the estimate of a thin link on a full relay, and a keyframe overflowed its buffer: 520 ms. That cause remains, and **would break the promise** |
| 4088000299 | Two of four relays can send to no other relay, and they are the viewer's edge and standby. When the camera leaves the first, the viewer needs a third: 690 ms |
| 5088000236 | A viewer is back from 11 s out. Its standby is dead and its edge can send to no other relay, so it needs a third: 618 ms |
| 88014476 | A camera is back from 0.9 s out, on the only relay left, which has 2 Mbit/s of egress. Viewers get the keyframe by turns, and one, 127 ms away, loses a packet of it: 1.0 s in all |
| 5000820020 | A viewer 108 ms away, on 1.2 Mbit/s, is cut off as it joins. Its first picture comes 0.7 s after its link: a handshake, a request, and a fixed camera's chain |
| 5000820025 | After 32 s out, a camera reaches its only relay on five connections at once. The relay keeps four, and seems to close the one that the camera takes. Pictures return after 0.8 s |

[Finding rare freezes by their near misses](random-trials.md#finding-rare-freezes-by-their-near-misses) and [Coming back to a cluster that has changed](failover.md#coming-back-to-a-cluster-that-has-changed) have the causes that were removed.

**The picture slows before it stands.** When the base is overdue, the last two frames in the jitter buffer are spread out, by up to
200 ms each. That shortens a freeze as it is measured, so reports also give `stall`, which counts all such time.

## 3. Saved is saved

The pauses here are from `sim` with [one bucket and one queue](one-bucket-one-queue.md). No trial is known that loses a saved frame.

**Not promised:**

- *Frames that were never reported saved.* The camera keeps those for 60 s or 512 MiB, and names any that it gives up.
  Nothing is saved while only one relay is up, and nothing survives a disk that lies about syncing.
- *That failures 10 s apart count as one whatever their number and the recording's size.* The measure asks for this, and
  no system can give it: what a relay held must cross the network before its last copy fails. Let *E* be what a relay can
  copy: 90% of its egress, less its bases and the recorded tracks to second homes, and at most about 2 Gbit/s. A loss takes 1.5 s to notice, which leaves 8.5 s.

  | After the first loss | Frames outlive | Only if those are at most |
  |---|---|---|
  | Some are on just two relays | Both of those too, at 10 s steps | 25.5 s × *E* for that pair: both copy after the first loss, and one after the second |
  | Some are on just one: with `--copies 2`, two relays, or no room for third copies | That one too, 10 s later | 8.5 s × *E*, less any time without a relay to copy to |

  A camera that is still running adds what its uplink can send of its last 512 MiB, before the last failure or after it. For example, relays of
  2 Gbit/s with ten calls of 60 Mbit/s have an *E* of about 1.5 Gbit/s, so the bound is 38 Gbit. In `sim` on four of them, the first wipe leaves five takes
  on one pair. After 110 s those are 33 Gbit, and three wipes lost nothing on five seeds. After 150 s they are 45 Gbit, and with the cameras stopped
  11 s after the third wipe, 8% of all frames were lost.
- *Frames whose two holders both fail within 10 s,* before a third has them. That includes a holder that is wiped while its acknowledgement is on its way
  ([Saved means held by two at one moment](recording-two-copies.md#saved-means-held-by-two-at-one-moment)).
  It also includes holders that took over from the first two.
- *That tiles stay sharp while such copies are hurried.* A loss that leaves one pair of relays with about 7 to 30 s × *E* can leave their viewers only the base for up to 15 s.
- *That saving resumes within 2 s where both egress and uplink are short.* A new holder needs the chains of the newest frames, and the
  camera must send again what the lost ingest took with it, behind the watched tiles. With room in either, saving pauses for about 1 s: 1.5 s at most in
  `audit-uneven.toml`, and 1.2 s in `audit-fit.toml`. A rescue that would be late stops saving altogether, for up to 15 s. In `audit-returns.toml` that
  lasts 5.8 s (5.4 s on real processes), and only 74% of frames are saved within 1 s ([why that stays](one-bucket-one-queue.md#where-saving-is-still-late)).
- *That saving keeps up where the recorded tracks alone exceed the uplink or a relay's egress.*
- *Frames that the archive loses,* once relays have dropped theirs.

## 4. Order of sacrifice

**Not promised:**

- *Any quality above the floor* in a cluster that is nearly full.
- *That a tile outside the view never arrives while one in the focus is lost or late.* The `sacrifice` guard allows 1% of frames. The phones of
  `audit.toml`, on LTE with bursts of loss, miss it with 1.1% in `sim` (seed 10570016) and up to 1.7% on real processes.
- *That newcomers are admitted right up to 63%* where a keyframe is over 450 ms' worth of the base. A viewer then counts for
  more, because all get theirs at the same moment. There the `join` guard gives way to this promise.
- *Room, against the bearer of a token that admits any number.* One that [names its viewer](../docs/guide/access.md#one-token-for-each-viewer)
  holds two assignments on each shard, however many tickets it collects.
- *CPU for another relay's viewers.* A relay takes no newcomers once most of its shards have had to shed nearly all tiles,
  but no CPU is set aside for a failure as egress is. Before it sheds any, a busy shard sends [fewer bursts](../docs/dev/cost.md#light-viewers-and-a-core-that-is-short).
  Set `egress-mbps` to what the cores can send.
- *500 ms on a full relay with an egress of only a few megabits,* where a dozen keyframes take that long. With an egress of ten bases and a fixed
  camera (`scenarios/thin.toml`), one simulated run in 200 has a freeze, of 598 ms, when the ingest dies under a keyframe.
