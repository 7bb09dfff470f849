# A replay that sought into a stall had no voices there

Found by an independent test of the clients (clients-24).

**How it showed.** A guide talked through a stall of 20 s, which lost no picture. A replay that began 10 s into it played none of the next 6 s of talk. The export had it all.

**Cause.** The first frames after the stall carried all its voices, up to 20 s ahead of their place. A replay has only the frames from its seek on.

**Fix.** A voice waits for a frame within a quarter second of its place. It goes sooner if the take's pictures end, or if a later voice is due, as when frames have not caught up in 40 s.
A first try let all go once the take was closed. The case still failed, since a take that is far behind is closed when it is overtaken, with most of its frames to come.
Having the relay look back would have mended recordings that exist already, which this does not. But every seek would then wait for up to a minute of earlier segments.

**Cost.** A stall's voices are saved with its pictures, and no longer ahead of them. Until then they are in the ingest's log of the stream.

**Test.** `what_is_said_in_a_stall_is_carried_by_the_frames_of_its_own_moment` and `an_overtaken_take_keeps_voices_for_their_own_frames_and_its_last_stills_carry_the_rest`.
