# A switch in the settings file stopped the relay

Reports: none; found by a tester of the operator's tools.

**How it showed.** With `archive-is-apart = true`, a line that deploy/relay.toml offers, the relay exited with "unexpected value". So it did with `trust-archive-disk`, and with `false`.

**Cause.** Every key became `--KEY=VALUE`, and a switch takes no value.

**Fix.** `true` gives the bare flag, `false` gives none, and anything else is refused.

**Tests.** `a_switch_can_be_set_in_the_file`.
