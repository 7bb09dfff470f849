# Frames without their chains were confirmed

**Found by.** An independent test of known bugs (known-40).

**How it showed.** A camera left out frame 20, and had frames 21 to 39 confirmed. Every read of its call then failed, although the other takes were sound.

**Cause.** A commit was checked only against its receipts. That a frame has its chain was left to the camera.

**Fix.** A home remembers the parents of the frames that it writes closely behind a gap, and confirms none that needs a frame which no relay has. After its own restart, or a new connection of the camera, it first reads such frames back, 64 at a time. It passes a frame that it does not hold, since an honest camera that has changed its homes would otherwise wait for ever. Refusing the receipt, as the report proposed, would not do: a new home rightly holds frames without their chains, as the ancestors of later ones.

Receipts have since come to name such frames beside the rest. A home that lacks a frame withholds it if both receipts name it and it follows a gap. Frames that a home wrote before the camera's present connection are not named.

So this stops a faulty camera, and not one that means harm, which could as well give its homes different bytes. It harms only reads of its own call, aloud.

**Test.** `frames_without_their_chains_are_not_confirmed_and_fail_no_read`, `homes_that_have_restarted_confirm_only_the_frames_that_have_their_chains`, `a_relay_that_lacks_frames_learns_from_their_receipts_which_lack_their_chains`.
