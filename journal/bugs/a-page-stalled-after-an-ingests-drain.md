# A page stalled for 0.8 s after an ingest's drain

Reports: none; found by [the outside check](../outside-check.md#what-the-sixteenth-round-broke).

**How it showed.** In `npm --prefix web run audit -- ingests OUT 3956792`, one page showed no new picture and played no voice for 823 ms, about a second after its picture had returned from the drain.
That audit had a freeze on earlier code too.

**Cause.** The spinning globe of the notice "Reconnecting": see the end. At first it was not found. The page's own thread stood still for as long, on a busy machine, so it may not be the player's fault.

**What was tried.** Each new take compiled the shaders and made the meshes again, on the page's thread. They are now kept (`web/test/surface.test.ts`). That did not cure it:
in [the next round](../outside-check.md#what-the-seventeenth-round-broke) the same seed stalled the same page for 801 ms at the same place. A second run of it, on a quieter machine, passed.

We next suspected the shader that is first needed when two levels meet, as they do soon after a new take. All three are compiled within the first two seconds, in under 0.1 s each, and two new takes stalled a lone page for under 60 ms.
The whole audit on four cores then showed stalls of 2 to 4 s, at any fault or none. Chromium's record of long frames had next to no script in them, and the one page that draws nothing stalled for 158 ms at most.
So the drain is probably not the cause. Without a GPU, Chromium [holds the page's thread](../browser-threads.md#where-to-decode) until its starved software renderer has drawn, and voices pass through that thread.
Drawing in a worker would free the voices, but not the picture.

**Found.** On eight cores, each long stall of a page began 0.6 to 1.3 s after its status became `reconnecting`, while it drew no picture at all. The notice's ellipses are transformed inside an SVG, so each frame is painted anew, in software.
Two pages whose camera was paused for 5 s stalled for 0.83 to 1.0 s in seven tries of eight. With the globe still they never stalled for 0.1 s in four, nor in eight when only its opacity pulsed, which the compositor does alone. It now pulses.

The whole audit then passed on that seed, on a quiet machine, and no page's thread stalled.

**Test.** `while it waits it animates nothing that must be painted anew` in web/test/browser/player.test.ts.
