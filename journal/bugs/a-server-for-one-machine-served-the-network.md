# A server for one machine served the network

Found by an independent test (user-3).

**How it showed.** `serve` said that only this machine is served, and another machine got its pages and published.

**Cause.** It always listened on every address.

**Fix.** It listens on loopback when that is its address.

**Test.** `a_server_for_this_machine_listens_only_on_loopback`, in `crates/cli/src/serve.rs`.
