# Snapshots kept a call's video for ever

Reports: relay-10.

**How it showed.** Standby sessions that each asked for a snapshot grew a relay by 5 MiB a second.

**Cause.** A snapshot holds its chains until it has been sent, and a standby is never served.

**Fix.** It is given up if none of it could be sent in 5 s, if it stalls for 20 s, or after 3 minutes, and the viewer is told that there is no
picture. It is not refused at once, since a viewer's request may overtake the report that makes this relay its edge. A link too thin to
carry a snapshot in 3 minutes no longer gets one.

**Test.** `a_snapshot_that_is_never_sent_is_given_up`.
