# A shared link was not listed

**Found by.** An independent test of the stored visits (fixes-12).

**How it showed.** A recording was shared after its first take had been deleted, or it followed a deletion. Its `shares` stayed empty, so the owner's page could not revoke the link.

**Cause.** Links were matched against the numbers of the recording's takes, and its id need no longer be one of those.

**Fix.** They are matched against its id too.

**Test.** `a_link_is_listed_although_its_recordings_first_take_has_been_deleted`.
