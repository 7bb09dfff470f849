# A relay with a stopped thread said that it was ready

Reports: none; from the end of the report on relays.

**How it showed.** By reading: `/ready` noticed neither a shard that hung nor a disk thread that had died.

**Cause.** It looked only at the member list and at draining.

**Fix.** It also fails while a shard or the recorder has not finished a turn for 3 s, and once a disk thread has ended, which is logged. The
process stays up in that case, since its live calls are unharmed. It fails too while the disk's writer or reader has spent 30 s on one request.
The loading of logs is not timed, since it grows with the disk.

**Tests.** `a_relay_is_not_ready_while_a_shard_is_stuck`, `a_thread_that_is_stuck_or_gone_has_stopped`, `a_thread_that_has_died_is_noticed`,
`a_thread_that_hangs_is_noticed_until_it_goes_on`.
