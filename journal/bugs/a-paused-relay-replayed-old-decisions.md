# A paused relay put a guide's old decisions over its newer ones

Reports: t-clients-9, found by a tester of the player and the room.

**How it showed.** A guide's edge was paused for 3 s. Just then the guide unlocked the call and let someone speak, and a second later locked it and muted them again. When the relay went on, the lock opened and the muted spoke, for good: 5 trials of 5.

**Cause.** A guide sends each decision to both its relays, and each gave it a version by the time at which it read it. The paused one read the old decisions last, and had been given up before the newer were made.

**Fix.** A guide numbers its decisions (`Turn`), and a decision keeps that number wherever it goes. One is void once a later turn of the same page about the same subject is known. So is a reading of a turn that came a second or more after another
reading of it, which keeps it from outranking what another guide has decided meanwhile. That is part of the merge, so it does not matter what a relay hears first. A removal is never void.
A lock that changes nothing is usually ignored, and would leave no turn behind. So a guide says when it `undoes` a decision that may still be on its way, and that one counts.
A decision whose relays have both failed is sent again as before, in its old turn.

Dating decisions by the guide's word was considered and not built: a removed guide could have dated its own before its removal.

**Cost.** New optional fields: `turn` in `rule`, `lock` and each `by`, `undoes` in `lock`, and `turns` in a ticket, which grows by up to 190 bytes. Up to four void decisions are kept about each subject.
It works once the guide's page and the relays are upgraded. As after a cut, a relay that goes on may hold the old decision until it hears from another. A test found that it admits nobody on the strength of that. Two guides who decide within a second of each other are in no certain order, as before.

**Tests.** `relay/tests/cluster/late_decisions.rs`, and the last three of `proto/src/decisions/tests.rs`.
