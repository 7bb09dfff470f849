# A second try at an upgrade revived deleted calls

- **Found by** an independent test of the operator's tools.
- **How it showed.** `serve` was upgraded from a release with `calls.json`, and taken back to that. Calls that were then deleted were there again after the next upgrade.
- **Cause.** Every import had version 0, so the second did not outrank the first.
- **Fix.** An import's version follows the file's time, below that of any later change. It is [merged](old-catalog-undid-revocations.md) with what is known.
- **Test.** `a_second_try_at_the_upgrade_takes_in_what_the_earlier_release_has_changed_meanwhile`.
