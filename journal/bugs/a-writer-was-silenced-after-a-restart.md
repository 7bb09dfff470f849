# After a restart of the relays, whoever had just written could not write for a minute

**Found by.** An independent test of a whole cluster's record (census-1).

**How it showed.** A viewer's message was confirmed, and all relays were restarted. Her next messages got no answer for 48 s, while another viewer could write.

**Cause.** For a minute a viewer names its last message as the one that must come first, and a relay that lacks that one waits for it. No relay had it any more.

**Fix.** A relay stops waiting after 3 s if the call's clock is under a minute old, a home is heard, and no relay is missed. A restart of all relays starts a new clock.
Having the viewer give up its order was rejected. During a partition its next message would then overtake the last, which readers would drop.

**What is left.** The minute still passes if a relay has been lost again since the restart.

**Test.** `whoever_has_just_written_can_write_again_once_all_relays_have_restarted`.
