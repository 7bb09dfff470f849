# After a change of keys the owner's page gave dead links

Reports: access-15, archive-20.

**How it showed.** With the key file deleted as the guide says, each call had a new stream key beside links that nobody could use or replace.

**Cause.** Links were stored, and only one that still verified could be issued anew.

**Fix.** Whenever the key file changes, a link that it no longer stands by is issued anew. The former token is kept, and revoked if its key ever comes back.

**Test.** `after_the_key_file_is_deleted_a_call_has_links_that_work_and_can_be_replaced`, in `crates/cli/tests/cluster/serve/links.rs`.
