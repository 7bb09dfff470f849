# Five crates for one, and constants that an experiment can set

**Problem.** `core` was 28 modules in invented words, and any could reach into any other. Its 562 constants were compiled in, so
leaving a mechanism out meant a scratch build.

**The split** is by role: `proto`, `cc`, `client`, `relay` and `recorder`. The cache is in `proto` and trunks are in `cc`, because
camera and relay both use them. It changed no behaviour: `panorelay chaos --from 71000000 --seeds 10000`, run in blocks of 500, gives
the same faults, admissions, refusals and failing seed (71009456, a freeze) in every block before and after. Names on the wire were left alone for that reason.
Small functions of `proto` are marked `#[inline]`, since a debug build does not inline across crates.

**Params.** Two ways were weighed, and only the second was built.

| | For | Against |
|---|---|---|
| Hand a `&Params` to every machine | Two settings in one process; nothing global | A field in each of a relay's thousands of sessions, and an argument through most functions |
| One value for the process, fixed at its start | A constant becomes a field and nothing else changes; `bench` passes `--set` to its relays | A test cannot vary it unless the function takes `&Params` |

Sizes of buffers and limits of the protocol stay constants: they are not policy.

## Work that a viewer could cause

Each new field of view built a visibility table on the shard's thread, for 8 ms. The test passed because CPU is free in virtual time.

| 30 viewers on one shard, share of a core (`cargo test -p panorelay --test cluster restarts -- --ignored --nocapture`) | Honest | Restarting five times a second |
|---|---|---|
| With the table | 6.9 to 7.3% | 97% |
| The planner samples a few hundred points instead | 8.6 to 9.6% | 12.7 to 14.2% |

What remains is sending: a start that says it holds nothing is sent every chain again, within the viewer's cap, as a viewer who never stops
turning would be. Looking for others of the kind found one more. A viewer could send ten messages of a megabyte a second, and the shard
parsed each. A viewer's messages now have a stranger's limit of 16 KiB.

## The floor

With `--floor low` a viewer reserves its base and about a third of the low level. Tiles may fill a relay to 90% where bases may fill it
to 63%, since only the base's keyframes reach all viewers at once. Counted like bases, `crowd.toml` would admit about 180; so it admits about 250.

**What the change of form cost.** Nothing that three runs can show. `panorelay bench scenarios/capacity.toml`, alternating on a quiet 32-core
AMD EPYC with seeds 5101 to 5103, gave 428, 444 and 410 viewers a core at 8a60bcb, and 445, 455 and 395 at 7d0c432, which has the split, `Params`
and the viewer in WebAssembly. So what [the figures](earlier-versions.md#viewers-for-each-core) show as lost came later.
