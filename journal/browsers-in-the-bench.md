# Browsers in the bench

**The problem.** The headline figures were of native viewers. Browsers were measured by 15 mouse drags, behind a throttle inside the page that TCP never saw, by a second judge in TypeScript.
That showed that they did worse, and neither by how much nor why.

**Decided.** `bench --viewer COMMAND` has a program play each of a scenario's viewers. The heads, links, camera, faults, history and judge are the bench's own, so one seed gives a browser and the native viewer the same run.

| Question | Options | Chosen, and why |
|---|---|---|
| Where is the link? | The page's throttle; a UDP proxy; `tc netem`; TUN devices and the lab's model | The last. The first two cannot shape TCP, and netem is a second model that has no swinging rate, policer or batches |
| How is the browser driven? | Playwright or Puppeteer; only a URL | A URL. A debugger is told of every WebSocket frame, and neither tool drives both browsers as they ship |
| What counts as shown? | The pixels; the page's `draw` event | The event, with WebGL's calls stubbed. Without a GPU, drawing takes more than all the rest, and `make test` holds the pixels to the levels |
| What is sharp, with real pictures on a link that swings? | The rival's PSNR; the owed level | The owed level, by the key `by_level`. A rival exists only for a steady link. The camera then leaves its tracks' errors out, as the synthetic one does, since a relay that knows them rightly keeps plain tiles low |

The page also notes each picture as it is composed, before decoding. Judging those (`--composed`) parts what the network loses from what decoding loses, on the very same packets.

**A wrong guess.** By level, the native viewer had only 60% of 1,483 simulated turns in time on the hall, where the synthetic source gives 98%. We blamed the nominal rate, which is the mean of all tiles, while the hall has most of its bits on the horizon.
Owing levels by the horizon's tiles gave 64%, so that was dropped. The causes are the bytes of chains, and a higher level in part of the focus. So these figures compare viewers with each other, and not with `swing`.
