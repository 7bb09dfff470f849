# A replay never played on a link thinner than its base

Found by an independent test of the player (viewer-1).

**How it showed.** On 170 kbit/s, with a base of 160 and sound of 64, a replay played under 1 s in 45 s, and changed relay up to 19 times. The link had carried enough for 34 s.

**Cause.** Its feed sent at least twice the base, as a live one does. The viewer suspected a relay that had been silent for 120 ms, which is how long two packets take there, and each change of relay flooded the link again. At each stop, 700 ms of tiles went ahead of the next frames.

**Fix.** A replay's feed has next to no least rate. Its viewer allows a relay 270 ms of silence, or 800 ms on a thin link, and blames none while units keep coming. No tile goes ahead of the base on a link of under twice the base.
The same case now plays 13.6 s in 45 s by both transports, on one relay. That is still only 40% of what the link carries.

A first attempt only removed the least rate, and excused relays while the clock stood. It played 2.0 s, and changed relay 14 times. The later changes were measured only together.

What it costs: a replay leaves a dead relay 150 to 200 ms later than before, or about 700 ms later on a thin link. It is sent 400 ms ahead, and loses no frame by waiting.

**Tests.** `on a link that is thinner than the base it plays in fits, and skips nothing`.

On busy cores its script [still shows it](../last-checks-after-0.5.md#the-last-check).
