# A zone's failure under admitted load

## The questions for more machines

1. **Does `busy-zone` freeze viewers at the most that its relays admit?** One machine cannot say, since what filled the cores in [the earlier runs](recovery.md#with-cores-of-their-own) was a tunnel, the kernel and the host.
   It takes the same nine relays of two cores, three members of etcd, and five drivers. It also rehearses the loss of power for the third question.
2. **Does anyone get black or mismatched regions when a relay with 5,000 viewers dies in mid-storm?** That takes 10,000 viewers, their driver and two relays, which are about 24 cores that nothing else uses.
   A relay of that size sends more packets than the tunnels between machines carry, so it is one machine of 32 cores. So is the run of hundreds of recorded calls.
3. **Are 3,000 calls saved within a second after the zone with etcd's leader has lost power?** The first run says how many calls a relay admits, and so how few machines carry them.
