# Which notes a seat has

In an unrecorded call a viewer had the notes of one take, so [a stall of the camera emptied them](bugs/a-new-take-emptied-the-notes.md). They had to belong to the visit, without passing to the next visit's guests. Only the last two options were built.

| Option | Against |
|---|---|
| All takes that the room's run has not voided | A camera that dies voids nothing, and an idle room is deleted after a day. The next guest would then read every earlier note |
| Notes since the last `call.started` | Events lag by seconds, and in those the next visit would have the last one's start |
| Join takes by the pause between them | Nothing stores when an unrecorded take ended |
| **The ticket names the takes that it was shown** | Alone, it gives a latecomer nothing from before the stall |
| **The ledger stores the takes of its open run** | Alone, it lags, so the list would be empty and a draft refused for some seconds |

Each of the two covers what the other lacks. The stored list counts only if it has a take of the ticket, so a stale one gives nothing away. The ledger was chosen because it already decides what users see as a visit.

`POST /end` leaves viewers their tickets, so a note on an earlier take must also be from after the call's last end.

The ledger's run ends when the camera finishes, and a visit does not, so [the next run inherits its takes](bugs/a-restarted-camera-hid-a-visits-notes.md).
