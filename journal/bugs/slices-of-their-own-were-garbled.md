# Slices in messages of their own were garbled

An independent test of unusual senders found it (reports-9). 80 pictures became 238.

**Cause.** Each message became a block, which a decoder takes for a whole picture.

**Fix.** A stream's first picture is held until the next begins. If a slice comes apart, so are all later ones, which costs only such a camera a frame of delay.

**Test.** `slices_in_tags_of_their_own_are_one_picture`
