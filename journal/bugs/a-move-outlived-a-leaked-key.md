# Asking to move got a thief a ticket under the next key

Reports: none; found while trying to break the fixes of access-9 and -16.

**How it showed.** A leaked key was removed in one step. A guide that it had let in asked for a standby just then, was put out, and came back as a guide with the ticket in the answer, for good.

**Cause.** Connections are looked at again once a tick, but an assignment's ticket was sealed with whichever key was first at that moment. To the next relay that looked like a key that had been replaced in good order.

**Fix.** A ticket is sealed with the key under which its bearer was last found to have a right to be there (`Credentials::secret`). That costs nothing.

**Test.** `asking_to_move_as_a_leaked_key_is_removed_gets_no_ticket_under_the_next` in `relay/tests/cluster/returns.rs`.
