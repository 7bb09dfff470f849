# A renumbered relay told of a loss that never was

- **Found by** an independent test of the operator's tools.
- **How it showed.** Pages of events said `may_be_short` after a folder was given to a relay with another id.
- **Cause.** The folder remembered its last report, and that was sought among the new relay's.
- **Fix.** It also remembers whose report that was.
- **Test.** `a_folder_that_is_given_to_another_relay_tells_of_a_loss_only_if_there_was_one`.
