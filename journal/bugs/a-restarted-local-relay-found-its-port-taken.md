# A restarted local relay found its port taken

Reports: none; found as a test that failed now and then.

**How it showed.** `a_drained_relay_ends_because_everyone_has_left` failed with "cannot listen on TCP: Address already in use".

**Cause.** A local cluster's relays have ports that the system chose, from the range that it also gives to outgoing connections. While a relay was down, another socket could be given its port.

**Fix.** On Linux the cluster keeps each relay's TCP port bound, without listening. UDP ports cannot be held so, but far fewer UDP sockets are opened.

**Test.** `the_port_of_a_relay_that_is_down_is_kept_for_it`, in `crates/cli/tests/cluster/faults.rs`.
