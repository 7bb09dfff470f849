# Links that listings make

**The problem.** A listing of notes or recordings gives links, and each needs a token. Copying the asker's token handed on its other rights (site-2). Signing a new one made a token that nobody could find or revoke (site-7, screens-2).

**Options.** The sizes are counted, and nothing was timed.

| Option | Outcome |
|---|---|
| A share for each listing | A page that refreshes fills a call's 256 shares in minutes |
| One share for each recording, used again | About 500 bytes for each recording that was ever listed, and a write for each. It does not go with a reader's own token |
| Only copy the asker's expiry and viewer | It outlasts the revocation of the asker's token. The report's readers would also count as that viewer |
| The token names its origin, and the call has one counter | Chosen. About 100 bytes of the record, and at most a write an hour for the same recordings |

**The design.** A derived token has the claim `derived_from`, with the digests of the asker's token and viewer. Whatever withdraws those withdraws it, in the call's record or in the key file. The asker's own key signs it, so it goes with that key too.
A token that only plays is copied, so a derived token is never derived from.

Unless the asker is a listed share, the claim also has the call's *series*. Revoking raises the series, which never needs room. The record notes until when, and for which range of recordings, notes' links of this series work, and the listing of recordings shows that as one share.

**What it costs.** One revocation ends the links of all of a call's reports. A listing of notes with links reads the call's record once more, unless it comes from a viewer in the call.
A `watch_link` is not among the `shares`: it would stand under every recording at all times, and a program could no longer tell that nothing is shared. It is in the series, and the fixed id `reports` revokes it.
