# Measuring for the eye, on links as people have them

The first measure gave every camera 150 Mbit/s and every viewer a link of its own, and called a picture frozen only from 183 ms. The code grew to fit it:
playout stopped the sphere for up to 168 ms, many times a minute, and nothing counted that. The second adds what a person sees (stall, flicker, the bare share, age)
and the links that people have. Its first run of `scenarios/rough.toml` in `sim`, on the code of 8a60bcb:

| Links | Turns in 150 ms | Stall, ms a minute | Dropped by queues and policers |
|---|---|---|---|
| Eight on one | 45% | 10,648 | 12% |
| Three on one | 59% | 4,639 | 5% |
| Policed | 47% | 1,976 | 33% |
| Rerouted | 77% | 308 | 0% |
| Radio | 85% | 2,086 | 5% |

## Choices

- **A shared queue sees packets in order of time.** Both drivers let a viewer run ahead of the others, so a queue behind a lock would have depended on
  who ran first. `sim` takes a shared link's packets through its bottleneck before the viewers run. `bench` keeps its viewers on one thread, and admits each packet as it is read.
- **A policer comes before its line.** The other way round, a burst over 100 Mbit/s would queue, and a policer is a link that does not.
- **Evenness of age is taken from capture to display, with propagation.** That is what the eye sees. Less propagation, a change of route would count as judder when the picture stayed even.
- **Each viewer with a field of view of its own gets its own geometry.** Rounding views into classes would save the judge some time, and move the edge of the viewport.
- **A waiver is a share of the time.** A guard that is waived for most of a run is still judged on the rest, and the report says both.
- **Old seeds mean what they meant.** Each new draw comes after the old ones, or from a stream of its own.

## A third of the simulator's CPU was spinning

We guessed at page faults from the history. `perf` showed idle workers yielding: every 2 ms of virtual time all threads meet, and 400 viewers cannot keep 32 busy.
14 s of `swing.toml` on a busy 32-core AMD EPYC:

| Threads | Wall, s | CPU, s |
|---|---|---|
| 32 | 9.0 | 34.6 |
| 4 | 8.6 | 14.4 |
| 1 | 11.7 | 11.7 |

`sim` now takes one thread for each 100 viewers.
