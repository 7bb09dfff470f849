# Deletions are decided in the catalog

A deletion was decided on the reader's listing, and applied to the catalog's later state. [That erased running recordings](bugs/a-deletion-erased-a-running-recording.md).
The rule is now that a deletion erases only what its listing has shown, and only if the catalog has no writer for it. Only the last option was built.

| Option | Result |
|---|---|
| The reader waits for all holders | Not enough. It does nothing for a camera that starts after the listing |
| A tombstone covers only its own stream | Rejected. A camera that dials again has the same stream, a recording could outlast its deletion under the same id, and a deleter that dies would leave half of one |
| The request carries the revision of `visits/HASH` from its listing | Rejected. Calls share 4,096 such keys, so another call's camera would refuse the operator. A camera that comes back to its take does not write that key |
| One key that placements and tombstones both compare | Rejected. A commit could not tell a deletion from another take's placement, so it would have to read the call again after each |
| The request names what was shown, the relay checks that against its own reading, and two keys order that reading against commits | Chosen. A shared key only makes the relay read again |

**The cost.** Each recording's first tombstone waits for one more reading of its call, and the request has about ten bytes for each of its takes. A commit that writes a record writes one more empty key.
A take can be deleted three seconds after its camera's crash, where that was a second and a half, and only after two minutes if one of its holders is silent too.

**What was left.** The first tombstone spreads to a recording's other takes within a few transactions, and a camera that came back to one of those meanwhile [had frames confirmed that were then erased](bugs/frames-were-confirmed-during-a-deletion.md).
Now every commit to a take without a writer reads the call first.

## Wrong guesses

- That a listing's count of frames would fit every take. One that only the archive had can be entered in the catalog between the listing and the tombstone, so it is shown by its name alone.
- That the tombstone spreads in a moment. It waits for as long as the holders of the first take cannot reach the catalog.
