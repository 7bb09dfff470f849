# What bills and messages cannot know

These stay open. In each, two histories that need different answers leave the cluster in the same state.

## A folder or its backup

All relays stop just after a call's end, and start on a new catalog. Either their folders are the latest, and the call has never been billed, or they are backups, and it has. The contents of all files are the same.

| Rule | If the folders are the latest | If they are backups |
|---|---|---|
| Repeat all reports, and bill what is open | Right | [A second bill in full](bugs/a-second-loss-drops-usage.md). This was built, and taken back |
| Drop all that is open | The call is never billed | Right |
| Bill what the ledger's copy has, and say `may_be_short` | Usage is lost if the copies lacked reports, as in [any move of the catalog during a call](bugs/a-move-of-the-catalog-lost-usage.md) | [A second bill in part](bugs/backups-of-every-folder-bill-a-call-again.md) |
| Have a drain wait until the copies have its reports | Right, if a keeper and two copies outlast the wait. Every drain takes seconds longer | A second bill of all that was open |
| **Repeat the reports only from the very files that a relay sealed as it stopped** | Right, unless the relay was killed or its machine rebooted | A second bill in part. It is in full, and does not say `may_be_short`, if all disks are rolled back without a reboot |

The first guess was that nothing tells a folder from its backup. Its files' inodes and times of change do, unless the whole disk is put back. A killed relay leaves no seal. Sealing each write would cover that, but snapshots of running machines would then pass too.

The same id would make a second bill harmless, but ids must grow, and nothing that is left knows the first one. Dropping all that a copied folder has open would never bill the calls of a cluster that has been moved to new disks.
Only the back end remembers. It can keep bills by call and `started_ms`.

## A new take while the homes are unheard

A call's homes have not reported for two minutes, and a new take begins at another relay. Either the camera has filmed until just now and restarted, or it finished long ago and this is the next customer. A take does not name the one before it, and only the silent homes know when that ended.
`resumed` for every such take would join two visits, which was [a bug once](checks-of-the-work-on-freezes.md#tests-of-the-fixes). So it is told as a new call, and the visits are joined when the homes report. The bill is right either way.

## A recording whose event has expired

A rebuild marks every take that has ended, and the keeper tells of each unless its last event says the same. After 30 days no event is left to compare with.
Passing over old recordings would also pass over one that has just become whole, or lost a take, since such a change has no date. Marks would have to say that a rebuild made them, and a rebuild can itself find such a change. A repeat is true, so it stays.

## The API's messages across a partition

The call moves to relays that lack the owner's first three messages, and the owner sends a fourth. Nobody on that side knows of the three. The fourth can be refused whenever two relays are silent, held until they answer, or delivered. It is delivered.
When the three come, they can be dropped, which loses confirmed messages, or be passed on late. They are passed on, and the player's list shows the owner's messages by date. A program that takes `post` events still has them as they came.
