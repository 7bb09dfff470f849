# A backlog goes behind what is live

## The problem

A restarted camera has an earlier take to save beside its live one. Ingests did that with a second camera, which announced itself as `draining`, and which relays kept
apart as a *finisher*. That camera had its own congestion control, so it competed with the live one as an equal. It also had to announce its take, which would
reopen a call that relays had forgotten.

## The decision

One camera carries all takes of its call. A `backlog` message names a take that is not live, whose units then go on the live trunks at the lowest priority, and which
a relay hands to its recorder alone. An ended take, a superseded one and one from the spool are the same case. A camera with nothing live announces nothing.

Two things followed. A relay never acknowledges units of a take that it was not told of, so a trunk drops its backlog when the take changes, or it would retransmit
for ever. And only live units showed that a home had died, so a camera without any pings its homes.

## Bursts from the encoder

The first guess was that a trunk's 1.5 s limit on live units already kept viewers near the camera. In the simulator that held after stalls of 2 and 20 s. After
120 s, given all at once, 1,140 frames were never saved, most likely because frames whose level is undecided may take only 64 MiB. A relay also refuses a camera whose base
makes up for over 80 s.

Frames that come over four times as fast as they play are now kept from viewers after their first second, and are decided at once. When the burst ends, or
after a second, each track starts again from its newest chain. All three stalls then lose nothing, and the picture is under a second old from one second after the burst.
