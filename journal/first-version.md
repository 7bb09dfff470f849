# The first version

Commit **b7740d5** is the first that ran `sim` and `bench` from end to end, and everything later is measured against it.
It already had chains from the cache, the 270 ms playout and rate control from arrival times, with constants set by hand,
a keyframe every 32 frames, and every packet passing through quinn.

Measured by `bench`, worst of seeds 271 to 273. No run had a violation.
Six were void on busy hosts, and were run again on a quiet one.

| | steady | swing | mobile | snap | storm |
|---|---|---|---|---|---|
| Turns sharp within 150 ms | 99.7% | 98.4% | 92.9% | 92.6% | 94.7% |
| p99, ms | 7 | 295 | 791 | 261 | 513 |

82.6% of storm turns were in time. One mobile run missed the `sharp` guard by a tenth of a point. Earlier, on other seeds,
one storm run had a freeze of 572 ms.

On `capacity`, on a quiet 32-core Xeon VM: 3.56, 3.82 and 3.63 Gbit/s a core, or 317 to 334 viewers, in 119 MiB at most.

To measure it again, build that commit and run its `panorelay bench`.

**What surprised us.** The model behind the design had promised 92% on swing. We think most of the difference is the longer
playout delay, the holding of a sharp picture, and the margin around the focus: see [scheduling.md](scheduling.md).
