# Three thousand recorded calls

## The question for many machines

One machine of 32 cores carries 500 light recorded calls and their load driver, with about half of its time. It cannot show whether 3,000 start within 10 s on one catalog,
nor whether they and the catalog outlast a zone's loss of power, since a killed process keeps its unsynced writes. A call takes 2% of a core in relays, 1.6% in the driver,
and about 2% more in the tunnels between machines. With a zone's reserve, that is 60 relays and 24 drivers of four cores, and three members of etcd.
