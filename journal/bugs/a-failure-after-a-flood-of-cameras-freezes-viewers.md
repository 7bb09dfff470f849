# A failure just after a flood of cameras freezes a viewer or two

**Found by.** Random trials of overloads (K38), and again by trial 15270109104. **Not fixed.**

**How it showed.** In that trial 155 cameras begin within 350 ms, on four slow cores, and a relay pauses 2 s later. One viewer froze for 589 ms. The trial passes with 979a6056.

**One cause.** That viewer's camera had had only one home for 2 s, probably because its handshakes waited among those of the flood. The ingest holds newcomers for only 100 ms while there is no second home.

**Tried.** The ingest held newcomers until the camera had named a second home, for up to 5 s. Of 80 floods from seed 15000000012 on, one broke a promise without that, and five with it: four by a freeze, and one by unsaved frames. It was undone.
In the three freezes that were traced to a camera, that had two homes, so there are other causes. In one the viewer had changed its standby three times in 2 s. In another the camera and the viewer changed relays again and again.

**Not tried.** Letting a running camera's handshake go before a new camera's. A relay cannot yet tell them apart by their first packets.

**Test.** `known_issue_a_few_viewers_freeze_when_a_failure_follows_a_flood_of_cameras` is expected to fail.
