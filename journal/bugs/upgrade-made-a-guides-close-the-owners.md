# An upgrade made a guide's close the owner's

- **Found by** the check of data that 979a6056 has stored.
- **How it showed.** It was never released. After the upgrade, `closed_by` was `owner` for a call that its guide had closed, so the guide could not open it.
- **Cause.** That release ended the room in the owner's name whoever asked, and an owner's end now outranks the record.
- **Fix.** A closure of that release notes the end that it first finds, and only a later one counts as the owner's.
- **Test.** `a_call_that_a_guide_closed_under_the_last_release_is_not_the_owners_until_the_owner_ends_it`.
