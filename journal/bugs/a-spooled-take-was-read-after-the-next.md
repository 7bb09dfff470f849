# A spooled take was read after its camera's next one

**Found by.** A random trial (9000000019), once a message had grown by 40 bytes.

**How it showed.** A camera restarted before the catalog had its first take. The recording then had that take after the second, which the judge counts as 204 lost frames.

**Cause.** A take from a spool has no age, so its rank went by the dates that two relays had given the takes. Their wall clocks were 15 minutes apart. Only a take that was itself resumed named the one that it follows.

**Fix.** A live take names the last earlier one that its camera has found in the spool.

**Test.** `a_take_follows_the_last_earlier_one_that_its_camera_finds_in_the_spool`.
