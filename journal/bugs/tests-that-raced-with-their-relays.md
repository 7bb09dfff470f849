# Tests that failed now and then

**Found by** CI, which failed on b43afa7a in one of them, and by a whole run on busy cores that had shown the other three.

| Test | Cause | Fix |
|---|---|---|
| `a_new_call_is_not_named_as_a_recording_that_only_the_archive_has` | It copied a take into a live archive with `cp -r`, which fails if a relay makes `frames` between its look and its `mkdir` | It makes the folders first, and copies only its own call's |
| `a_lost_catalog_takes_neither_events_nor_the_bill_of_a_call_that_is_under_way` | `publish --synthetic --duration-s 1` ended by the clock, from before its first frame, so a busy machine sent 29 frames | The synthetic source ends by its frames' times |
| `an_orderly_stop_leaves_every_saved_frame_in_the_archive_and_no_other_archive_will_do` | It waited for one relay of two to be bound to the archive, and the other could write into the wrong one | It waits for both |
| *A voice is heard in a browser that has no decoder for it* | It read a tone's frequency at its onset, from a few samples | It waits until the tone fills the meter's window. The limit of 30 Hz stays |

The first showed once in 320 runs, 20 at a time, with `cp`'s own message. CI's output had only the test's name, so that this was its cause is likely and not proved. The other three causes were found by reading, and were not reproduced.

**A wrong guess:** that the first had outrun the 2 s for which a new call waits for the archive. No run showed that.

A whole run of eed9a1d7 then failed in two tests of browsers, which had passed twice before.

| Test | Cause | Fix |
|---|---|---|
| *A voice is heard in the other window…* read 785 Hz for 700 | The mend above was not enough. One window can probably hold a splice, after a late packet | It takes the median of nine windows, with the same limit. A single wrong window no longer fails it |
| *A call that was not recorded has a page…* never saw the visit's page | Probably its click missed a link that moved as the call ended, or its reload came before the page. It did not repeat in 32 runs, so a fault of the product is not ruled out | It waits for the end to show, and for the page's address |

`scripts/test.sh` now ends with the messages of the tests that panicked.
