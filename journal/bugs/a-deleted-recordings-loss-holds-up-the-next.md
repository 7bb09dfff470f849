# A deleted recording's lost input keeps the next one from being whole

**Found by.** An independent test of the mends (again-1).

**How it showed.** A front with a full disk was drained without a tiler, and that recording was deleted. The call was filmed again within five minutes, with no close between. All was saved, yet the new recording was neither `whole` nor `ended`. The API refused its export, and `expire` passed it over.

**Cause.** [The date of lost input](a-drains-loss-left-the-recording-whole.md) stays in the catalog for good. Once its take is deleted it looks like input that has no take yet, which marks every recording near it.

**It is open.** No fix was built. Marking only recordings that began before the loss would again call one `whole` whose first connection was lost, in silence. A deletion should remove its own dates instead.
The fix that caused it stays, since a refusal is better than a wrong `whole`.

**Test.** `known_issue_lost_input_of_a_deleted_recording_holds_up_the_next`.
