# Talk at the front

[The last design](late-and-lost-talk.md) had the homes tell a new tiler what it had missed, and how late it was. An independent test showed three faults, all during a camera's stall or a tiler's cut.
The homes keep 2.25 s of talk, so a lost tiler took the rest of a stall's. And they know only when they last heard a tiler, which says nothing of where in its stream the next one begins.

## Who keeps the talk

| Option | Result |
|---|---|
| The homes keep all talk since the last frame | Not built. They cannot tell when a voice is saved, since frames that are late carry it long after. It would also be sent as one burst of datagrams, of up to an hour |
| Name the loss in the export | Not enough. The front lives, and could have kept it |
| The tiler reports each voice to its front, and again once it is saved | Chosen. It is the rule that pictures already follow: a copy stays at the front until relays have saved it |

A report comes with each of the tiler's words, so up to 0.4 s of talk is only at the tiler. The homes' 2.25 s cover that.
A tiler that has only crashed records the same voices from its spool. So an export now knows a repeat among all earlier takes, and not only among the last 2,000 packets.

The front's copy is in memory until its stream ends. A crash of the front and a loss of the tiler in one stall still lose it.
The link also ends with the camera's connection, so talk while the camera is disconnected is only at the tiler.

## Where the talk goes on

| Option | Result |
|---|---|
| The homes say when they last had a frame | The former way. A standby at the camera's present put talk 2.1 s late, and a tiler that began with a stall's pictures put it 11 s early |
| The front estimates the camera's present from the arrival of its pieces | Not built. It needs a window and a guess for cameras that pause their clocks. It also differs from a tiler's own placing by the delay of its decoder, which would leave a hole in the talk at each move |
| Each tiler says at which time of the stream it would put a voice now, and the front adds the time since | Chosen. In the test's four runs every word is within 0.1 s of its picture, as it is without a fault |

A camera may also film nothing during a stall. The jump in its timestamps then comes a few frames after the late ones begin, or with a new tiler's first frame.
The lag that it explains becomes a pause for the talk, and the rest stays. A camera that has stopped its clock leaves no jump, so a lag becomes a pause too if the stream arrives no earlier after 3 s. Watching the lag itself failed, since a new tiler also catches up on its own start.
The first version had neither rule, and [left talk late by the whole gap](bugs/talk-was-late-after-a-tilers-crash-in-a-gap.md).

The homes now give each missed voice its true age. They used to cut the gap short, since the tiler would have lagged by all of it.

## What went wrong

The first version sent that time only to a loan of which the front had no record yet. But a tiler's first word can come before its first piece is sent, and made such a record.
Both runs with a standby were right, and both without one had stills of 6 to 11 s. The tests in one process had passed, and now send that word first.

A flag in the room's state was the first cure for tours without a guide. With the rest it put the player 53 bytes over its size, and the audience's count already says the same.
