# A WebSocket viewer's token was in the log

Reports: access-18.

**How it showed.** At `--log trace` the log had whole tokens.

**Cause.** The WebSocket library logs every frame. The library for SRT logs packets likewise.

**Fix.** Those libraries' lines are dropped before the operator's filter, so no filter brings them back.

**Test.** `a_token_that_comes_by_websocket_is_not_logged_under_any_filter`, in `crates/cli/tests/cluster/access/tokens.rs`.
