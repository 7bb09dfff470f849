# The units could stop for good

- **Found by** a reading of `deploy/` (A4, A5, A13). Nothing was shown, since systemd was not run.
- **Cause.** By default systemd gives up after five quick starts, and stops a unit when a child is killed for memory. The relay's unit had no file for credentials, and etcd 3.4 has pre-vote off.
- **Fix.** `StartLimitIntervalSec=0`, `OOMPolicy=continue`, an `EnvironmentFile` and `ETCD_PRE_VOTE=true`.
- **Test.** None.
