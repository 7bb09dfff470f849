# A new ACME directory on the same host was ignored

**Found by.** an independent test of the operator's tools (tools-17).

**How it showed.** The authority moved to another port. `serve` went on asking the old one, and its certificate ran out.

**Cause.** The account's file is kept under the directory's host, and the library asks the URL in that file.

**Fix.** An account with another directory is replaced. The present certificate is used until it is due.

**Test.** `an_account_is_kept_until_the_directory_changes`.
