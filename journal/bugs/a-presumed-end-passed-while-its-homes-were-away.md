# A presumed end passed for the take's while its homes were away

Reports: none; found while trying to break [the marking of presumed ends](archive-reopened-take.md).

**How it showed.** Relays ended a take whose camera had been away for two minutes. The camera came back and saved more. A read that named the take, as every export of `serve` does, then gave it up to its old end and called it whole, if

- the two homes were down, or one was down and the other had an empty disk, and the third relay had missed the camera's return;
- the camera was saving to other relays, beyond a cut; or
- both homes had been put back from backups that were made while the camera was away.

**Cause.** A presumed end was doubted only when both homes had answered that they no longer had the take. And a disk from a backup was distrusted only for open takes.

**Fix.** It is doubted whenever relays that were not heard could have saved more, and whenever no relay has the take first-hand and a home is still a member. A disk from a backup has such takes second-hand.

**Cost.** The take of a camera that died needs `--partial` while two relays are down, and for good once both homes' folders have been copied at the same time, as when `serve`'s data is moved to another disk.
Its page then cannot export that visit, and `recording export --partial` can. A camera that is unplugged from an ingest is not such a one: the ingest ends its take.

**Tests.** `crates/recorder/tests/recording/presumed.rs`.
