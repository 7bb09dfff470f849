# A pool never named the faults of an SRT link

**Found by.** An independent test of voices, tours and WebSockets (clients-9).

**How it showed.** A camera's path dropped all large packets for 16 s. Only its front's log told of that, and no `problem` did.

**Cause.** The words of a loss were kept only for a call that ran at the same ingest.

**Fix.** They are also kept with the camera's connection, and its front passes them to its tiler as it does other notices. That holds for any loss that a front finds.

**Test.** `a_loss_at_a_front_is_kept_for_its_calls_tiler`.
