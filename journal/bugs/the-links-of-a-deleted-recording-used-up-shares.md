# The links of a deleted recording used up a call's shares

Found by an independent test of what a back end relies on (bills-5).

**How it showed.** A recording was shared 256 times and deleted. The call listed no link, and a share of its next recording got 409.

**Cause.** Only a link that had expired made room for another.

**Fix.** So does one that plays no take of the call, however its recording went, unless the listing of takes may be short. It is forgotten and not revoked, since that would use up the call's revocations.

**Test.** `the_links_of_a_deleted_recording_make_room_and_those_of_others_do_not`.
