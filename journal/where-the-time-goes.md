# Where the time goes

## The questions for many machines

One machine of 32 cores carries at most 20,000 light viewers, and all its relays share their cores. So these need more:

1. Do relays that each have their own cores, about 80% busy, come back within 10 s from a zone's loss? That takes nine relays of two cores, three members of etcd and three drivers.
2. How large must a machine be for its driver to be on time? Nine relays and eight drivers, each with the load that it will have in the event, rehearse that.
3. Does [one call of 100,000](an-event-of-100000.md) outlast its ingest and a zone with default settings, and where does its time go? That takes 138 relays and 115 drivers.
4. Are the frames of [3,000 recorded calls](many-calls.md) saved within a second, once a zone with etcd's leader has lost power?
