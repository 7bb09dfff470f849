# Two drained relays keep an unended take from expiring

**Found by.** An independent test of the catalog's fixes (fixes-63).

**How it showed.** A camera crashed, and two of its take's holders were later drained. `expire` kept the take and failed, naming `catalog remove-relay`.

**Cause.** An expiry counts every listed holder that does not answer as one that may be recording behind a cut. A listing does not say which holders have drained.

**Fix.** None yet. To count only the relays that the catalog has marked as down would erase a take in the first seconds of a cut.
Commit d13bde8b left drained holders out. An independent test (twice-5) had them return beyond a partition and record the take, which then expired while it ran, so that was taken back.

**Test.** `known_issue_an_unended_take_does_not_expire_after_two_of_its_holders_have_drained`.
