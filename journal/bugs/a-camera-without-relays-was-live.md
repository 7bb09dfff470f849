# A camera without relays was called live

An independent test of the ingest found it. Only `problem` told of the outage.

**Cause.** `state` went by the input alone, once any relay had answered.

**Fix.** It is `reconnecting` while no relay has the call.

**Test.** `a_call_is_live_only_while_a_relay_has_it`
