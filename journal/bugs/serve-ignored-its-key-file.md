# `serve` never read its key file again

Reports: access-8.

**How it showed.** A revoked owner's link still gave every stream key and deleted calls. After a change of keys, new links were denied and recordings were not listed.

**Cause.** The server loaded its keys, and made its own token, once.

**Fix.** It reads the file every second, and signs its own token at each use. It refuses to replace a link while the file is invalid, since relays would not read the revocation.

**Test.** `the_server_follows_its_key_file_and_shows_only_links_that_work`, in `crates/cli/tests/cluster/serve/links.rs`.
