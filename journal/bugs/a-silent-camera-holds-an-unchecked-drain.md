# A silent camera holds the drain of an ingest that has never reached the cluster

**Found by.** An independent test of the mends (again-3).

**How it showed.** A new ingest reached neither the catalog nor a relay, and its camera fell silent without hanging up. It had not exited 100 s after SIGTERM, where the guide says 20 s. e061883f does the same.

**Cause.** `Registry::await_check` leaves a drain only once the connection has ended, and does not look at its silence.

**It is open.** No fix was tried, and it has no test.
