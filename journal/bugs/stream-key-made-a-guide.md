# A stream key bought the guide's rights

Reports: access-10.

**How it showed.** Whoever overheard a key on plain RTMP got the guide's token for a year. Deleting the call did not withdraw it.

**Cause.** `/api/guide` took the stream key and answered with every link. Only the viewers' token was ever revoked.

**Fix.** The guide's link bears the guide's token, and the API asks for that. `links.rs` revokes both links of a deleted call, also of one that was deleted earlier.
The cost: guides' links of before stop working.

**Test.** `a_stream_key_only_publishes_and_a_deleted_call_has_no_links` and `calls_from_before_keep_their_links_unless_they_were_deleted`, in `crates/cli/tests/cluster/serve/links.rs`.
