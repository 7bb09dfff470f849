# A viewer could watch or talk without being on the guide's list

Reports: access-3.

**How it showed.** `panorelay watch` was never listed, and a speaker that sent no reports was heard and not listed. So the guide could not mute or remove either.

**Cause.** The list was made of what viewers chose to say: a `presence`, fresh reports, and `microphone`.

**Fix.** In a small call that somebody takes part in, a shard lists every connection, nameless if need be. One that was too short to be sampled stays listed for 5 s.
Each router adds whoever has had the floor in the last 5 s, whatever the shards say. When the list is full, those who watch go before idle connections.

**Cost.** Someone who leaves just after speaking, or just after coming, is listed for 5 s more.

**Tests.** The three `the_guide_sees_...` in `relay/tests/cluster/decisions.rs`.
