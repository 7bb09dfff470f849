# A guide opened what the owner had ended

Found by an independent test (rights-18).

**How it showed.** The owner's end over a guide's did not count, and a guide's end became the owner's after the idle time.

**Cause.** A second end was not written, and every lasting end was given the owner as its author.

**Fix.** An end keeps its author, also when the API gives it for a guide, and the owner's outranks a guide's.

**Test.** `a_guide_opens_what_it_has_closed_unless_the_owners_command_has_ended_it_too`, in `crates/cli/tests/cluster/api/rights.rs`.
