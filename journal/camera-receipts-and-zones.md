# The camera's receipts, and the zones of its homes

## Receipts

A frame is *held* once both homes' receipts cover it and its chains, and *saved* once a home says that the catalog has it. Only receipts are kept in between. Newer
ones take over the frames that they cover, so an outage of the catalog costs one pair of receipts for each pair of homes, however long it lasts.

A camera ends its take only after every frame is confirmed. Ending it when all are held would save a third of a second, but the catalog could then show an ended take
that lacks its last frames.

### They crowded a thin uplink

At first both homes were sent the receipts in every round. Messages go outside congestion control, and behind a shaper of 400 kbit/s that was enough to freeze viewers
in the simulator.

| How receipts are sent | Seeds with a broken promise |
|---|---|
| Not at all, before the catalog | 3 of 120 |
| To both homes in every round, every 250 ms on this uplink | 26 of 60 |
| To both with the manifest, in every fourth round. On a wide uplink also in between, to the second home alone | 5 of 60 |
| The same, with a smaller share of the uplink for messages | 5 of 60, since rounds were at their longest spacing already |
| The same, with rounds up to 290 ms apart | 2 of 120 |
| The same, with 330 ms (chosen) | 1 of 120 |

The price is that confirmation comes up to 1.3 s late on such an uplink. Much longer spacing would have recorders take the camera for silent, which they do after 1.5 s.

## Zones

Relays name each candidate's zone. A camera that needs a home prefers a zone where it has none, then that of the failed home, and then its remaining home's. It
turns to the last once two relays of the other zone are silent: trying every candidate of a dead zone would take a quarter of a second each.

While both homes are in one zone, it dials the other zones' candidates in turn, twice a second, and the first that answers becomes the second home. Such moves back
off, and a relay that was left for holding up saving is passed over for five minutes, or a full disk in the other zone would pause saving again and again.

At first those dials did not insist. On real processes with busy cores, five cameras then stayed in one zone for 40 s after the others were back, most likely
because busy relays sent them away. They now insist, as any dial of a running take does.
