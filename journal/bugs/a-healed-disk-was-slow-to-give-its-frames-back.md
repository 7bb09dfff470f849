# A disk that had healed was slow to give its frames back

Reports: none; found while looking into a random trial whose last read came up short, aloud.

A relay stops claiming a frame whose read fails, until it has read it again. It tried one at a time, so frames came back at one for each round trip to the disk's thread: 100 a second in the tests.
Where reads had failed on every holder, a take stayed out of reach for long after the disks had healed. The trials' wait before their last read had been raised from 10 s to 30 s, and is 10 s again.

Once a frame has read again, eight are now tried at a time. A disk that still fails is tried once a second, as before. A sync may wait behind seven more reads meanwhile.

Test: `a_long_take_soon_comes_back_from_a_disk_that_has_healed`.
