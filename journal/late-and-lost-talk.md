# Talk that was late or lost

[The last design](voices-without-a-camera.md) left three faults. All figures here are from tests in virtual time and from exports of test clips.

## Speech that was held up

Relays dropped whatever exceeded a voice's limit, except on the way to the camera. Of a burst of 400 packets a listener got under 50. The player then kept only 160 ms of those.

| Option | Result |
|---|---|
| A larger burst for everyone | Rejected before. A thin link has no room for it |
| A queue at the first relay only | Not built. The recording would wait too, and lose what waited if that relay died |
| Each relay passes the burst up at once, and queues it for those below | Chosen. The queue replaces the second token bucket. Listeners get all 400 packets in order: 20 at once, and then one every 16 ms |

That pace is a quarter faster than speech, so a listener's link needs a quarter more for a while. Unbroken talk that was held up for 3 s is in time again within 15 s, and sooner if it has pauses.
The player drops nothing for being late. Beyond 160 ms it shortens pauses, and takes a pitch period out of every second packet.

- A speaker sends by two paths, and the second copy can now come 10 s after the first. So held packets have a duplicate filter of their own, which lives only as long as it is needed.
- A mute or a removal empties the queue. So does the loss of the floor to a guide.
- The first try kept the burst of 500 ms, and let 50 packets wait for the player's decoder. A page that is too slow to play everything was then 1.4 s behind, where its test allows 1 s. The burst is now 320 ms, and 24 packets may wait.
- Somebody who is let in during the catch-up hears its rest, which was said up to 10 s before.

## Talk during a move

The homes sent the next tiler what it had missed, in one burst and without times. The export then made the picture stand still for voices that outlasted the old take, and began each speaker anew.

| Change | What it cures |
|---|---|
| A missed voice says how long ago the last take broke off, and when in that gap it came. The new take treats the gap as it does a hiccup of its own frames | Talk in a gap of 1.5 s is exported within two frames of its moment |
| Speakers keep their clocks and decoders from one take to the next, if the stream has no gap there | The silence of about 90 ms in voices |
| The stills that carry a take's last voices are left out, if another take goes straight on | A repeated picture, with a frame's length of silence in the camera's sound |
| The player remembers each speaker's last packet as it plays on into the next take | The repeated quarter of a second |

An age on each packet was the first idea. It is not enough: a take cannot tell from it whether its first frame is late, and would put a pause into an unbroken stream.
A home could also leave out the voices that it has seen in frames, so that none is ever repeated. But a frame that has reached a home may never be saved, and a repeat is the lesser harm.

The camera's own sound needed no change. A tone has neither a silence nor a click at eleven places of a drain, nor at four where a tiler is lost.
Where two tilers have both recorded a moment, the fade of 10 ms takes about a fifth of one frame's power, since their phases differ.

## Talk before the mark falls

When a publisher or a lone ingest crashes, the mark *Recording* stands for 2 s and the time that the news takes, which was 2.3 s in all. Only a camera records voices, and there is none.

| Option | Result |
|---|---|
| Take the mark down sooner | It only shortens the loss. No home can tell a crash from a lost packet at once, and every short outage would lose talk that is now recorded |
| Give the talk to the next stream | Rejected before: it outlasts a deletion, and lands in another recording. Often no stream follows |
| Have the homes record voices | Rejected before. It needs a second kind of take |
| Name it as lost | Chosen |

An export already named each gap between takes, with the speech in it. It said nothing at its end. Now it does if relays had to end the last take, if the next process ended it from the spool,
or if it was made of a crashed process's log. It cannot know whether anybody spoke, so it says that anything which was said is lost.

The second case looked like a clean end. Now the spool's state of a take that is still going on has `is_end_confirmed` set, which the process that finds it passes on. That needed no new stored field.
Until either has ended the take, which relays do after two minutes, an export takes it for one that is still going on.
