# Replacing a key made a listener of the guide

Reports: access-16.

**How it showed.** After the old key was removed, the guide's next change of relay left it a listener, with no error.

**Cause.** The role was read from the token, which no key verified any longer.

**Fix.** The role is sealed into the ticket. Tickets are sealed anew as soon as another key begins to sign.

**Test.** `replacing_a_key_interrupts_nobody_and_the_guide_is_still_the_guide_at_another_relay`, in `relay/tests/cluster/tickets.rs`.
