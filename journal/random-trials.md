# Random trials, and what they found

**Problem.** The scenario files hold the faults that we thought of. `panorelay chaos` draws the rest; what it draws is in
[docs/dev/testing.md](../docs/dev/testing.md). The draw has only ever been widened, and no limit was moved to pass a seed.

A system that does nothing breaks no promise, so trials also fail on stalls. The first run with those checks found two
bugs that no violation showed, both from a relay that its peers cannot reach and its clients can: it swallowed joins,
and it stayed a holder of a recording that could then never be saved. One check was itself wrong: a viewer was given
three relays to enter by, and a trial could kill all three. Viewers now get six, and the check is unchanged.

| | Seeds that fail |
|---|---|
| First run, before crowded clusters and stalls were drawn | 19 of 200 |
| With those | 21 of 200 |
| After a round of fixes to failover and pacing | 25 of 1,200 |
| After the changes below (commit 491f126, `panorelay chaos --from 20000 --seeds 1000`) | 10 of 1,000 |

[last-freezes.md](last-freezes.md) goes on from there to 10,000 clean seeds. Those ten were all freezes: eight in crowded
clusters, and two after a viewer's own outage during which a relay failed. Most last 530 to 720 ms, and one 3.8 s. At one
in a hundred, any change to core can turn one of the 200 seeds of `make test` red without being its cause. Such a seed is
still a real freeze.

## Clusters with room for little but the bases

The first 200 trials refused nobody, so the fourth promise was never tried. One trial in ten now has about as much egress
as its bases need, and those soon gave half of all failures. We guessed that the simulated network card's 50 ms of
queue was too short for a keyframe. Counting what each relay sent, by kind, showed otherwise: relays were over their
limit for seconds on end, sending tiles and recorders' notes while the card dropped the base.

| Change | Failures among the 300 or so crowded seeds below 3,000 |
|---|---|
| Before | 32 |
| Sockets' own byte counts, the recorder's too, are charged to the limit, and the shards' paces add up to it | 24 |
| A shard whose bases queue borrows from the others; trunks claim room for keyframes; a claim carries one in 450 ms | 16 |

The first of those changes also cut that time from 750 to 520 ms. Two more followed from single seeds. A camera that
restarted was turned away by a full relay on which its own viewers were waiting. And a rush of viewers was admitted on
the size of the first keyframe alone, which was 10 KB where the usual one was 17.

Two ideas lost.

- **Taking the first keyframe for 40% larger** cured the same seeds, but refused 24 viewers on overload while there was
  room. Assuming a usual keyframe of ten frames' worth until three have been seen refuses none (six seeds).
- **Playing the last buffered frames slowly when the base runs dry** turned 25 failures in 1,200 into 21, and took
  mobile from 96.7% to 96.4%. It hides a gap without shortening it.

What remains has one root: every viewer of a call needs the base's keyframe at the same moment. On still footage at 15
frames/s that is 1.4 s of the base's rate, and a full relay takes about as long to send it as the promise allows. A base
without keyframes (gradual refresh) would end that; it needs measuring on a real encoder first.

## Rare freezes need many viewers

A tenth of fleet had 2 freezes among 19,000 viewers, with no fault near. The judge stored only a sample, so it now also
stores whoever was wronged. In both, the link had fallen to 3 Mbit/s on a keyframe of the base; the viewer asked its
standby, which began at the old rate and overflowed the shared link for 400 ms. Links that fall to 3 Mbit/s every few
seconds gave 3 freezes in 400 viewers, and none on three seeds once a busy edge was no longer doubted.
