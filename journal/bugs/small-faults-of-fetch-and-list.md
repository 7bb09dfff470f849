# `fetch` replaced a pipe and left a hidden file, and `list` refused a good token

Reports: recording-17.

**How it showed.** `fetch -o` renamed a file over a pipe. An interrupted one left all that it had read. `list` without a call refused a token for one call.

**Cause.** The name was not looked at, and signals were not heeded. A recorder asked for the right to read a call named `cluster`.

**Fix.** `fetch` and `export` refuse a name that is not a plain file, and a signal removes the file. With a token for one call, `list` asks for that call.

**Test.** `crates/cli/tests/cluster/recording/files.rs`, and `a_token_for_one_call_lists_just_that_call`, in `crates/cli/tests/cluster/access/tokens.rs`.
