# Two drained relays keep an unended take from expiring

**Found by.** An independent test of the catalog's fixes (fixes-63).

**How it showed.** A camera crashed, and two of its take's holders were later drained. `expire` kept the take and failed, naming `catalog remove-relay`.

**Cause.** An expiry counted every listed holder that does not answer as one that may be recording behind a cut. A listing did not say which holders have drained.

**Fix.** The catalog's listing names the relays that have drained and are down, and those do not count. To count only the relays that the catalog has marked as down would erase a take in the first seconds of a cut.

**Test.** `an_unended_take_expires_after_two_of_its_holders_have_drained`.
