# Voices while the camera is away

Only a publisher or an ingest puts voices into frames. That left three wrong answers:

- With the ingest killed, none of a guide's 200 packets was recorded, while the mark said *Recording*.
- Homes gave the latest talk to any take that began within 2 s. So it outlasted a deletion, and came late into the recording of an ingest that had restarted.
- A link that held a speaker up for 1.3 s cost the recording 0.7 to 1.5 s of speech, since relays limit each voice's rate.

| Option | Result |
|---|---|
| Have the homes record voices | Rejected. It needs a second kind of take, with its own frames, saving and export |
| Take the mark down when no pictures come | Rejected. An ingest that waits for its camera records voices all the while |
| Take it down when a home does not hear the publisher | [Built once and undone](bugs/the-mark-stayed-without-a-camera.md). A waiting ingest is silent too, so every stall of over 3 s lost the talk |
| The same, and a publisher without pictures pings its homes | Chosen. It is the ping that a camera already sent while it had frames to save |

The rule is that a home keeps voices for exactly as long as the mark is up, which is until 2 s after it last heard the camera.
When the camera is heard again, the home sends it what it may have missed. So an outage of the uplink no longer loses what was said in its first 2 s, and the camera drops repeats by remembering 4,096 packets.
The next take gets them only if it is of the [same stream](whole-streams.md).

The homes name the take that they do not hear in the room's state, and the mark falls once both do. The opposite, a mark that needs a home's word to stay up, would also fall if both homes died with the camera.
It was not chosen because that state flows only once somebody is in the room, so the first words could be recorded before the mark rose.

## Speech that was held up

A larger burst for everyone would reach each listener, too late to play and on links that have no room for it. So what exceeds a voice's limit is charged to a second bucket of 10 s, and goes only up to the homes and to the camera.
No flag is needed on the wire, since each relay on the way sees the same burst and judges it alike. In virtual time, a burst of 400 packets now reaches the camera whole, and a listener gets under 50.

## What remains

Listeners missed such speech, talk was late after a move, and a crash lost some in silence. [Those were mended later](late-and-lost-talk.md).
