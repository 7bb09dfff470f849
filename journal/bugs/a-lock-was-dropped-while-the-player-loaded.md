# A lock was dropped while the player loaded

Reports: none; found by a tester of the clients.

**How it showed.** A guide's page called `lock(true)` and then `setName` on a new viewer. The call stayed open, and nothing said so.

**Cause.** Until the WebAssembly had loaded, only the latest command of each type was kept, and all of a room's have one type.

**Fix.** The latest on each subject is kept, in order: the lock, the presence, and the ruling on each participant.

**Tests.** `no decision is lost that a guide makes while the viewer loads`.
