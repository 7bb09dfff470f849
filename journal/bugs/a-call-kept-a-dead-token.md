# After a key was replaced, a call could not survive a relay's failure

Reports: ingest-10.

**How it showed.** With the old key gone, no relay took the place of a dead home, and saving stopped for good.

**Cause.** The ingest signed one token for each call.

**Fix.** Whenever another key comes to sign, the running camera is given a new token, in the same take. That must not keep a thief's stream on the air, so a connection
follows the key file as a viewer's ticket does: it outlasts a replacement in steps, and is cut off by one in a single step.

**Test.** `a_camera_stays_while_the_key_is_replaced_in_steps_and_its_call_can_change_relay` and `a_leaked_key_puts_its_camera_out_and_the_call_goes_on_under_the_new_one`, in `crates/cli/tests/cluster/cameras.rs`.
