# A change to an old copy of the catalog undid revocations

- **Found by** an independent test of known suspicions (known-3).
- **How it showed.** etcd's files were put back, and a call's title was changed at a relay that knew no more than they did. When the others returned, a revoked token watched, a replaced stream key was back, and a removed `keep_s` erased a recording.
- **Cause.** A change gave the whole record a new version, and the higher version replaced the other.
- **Fix.** Each field has its own version, and two copies are merged. Withdrawals, deletions and ends of visits are unions. Refusing changes while the catalog is in doubt was rejected: it would stop revocations whenever two relays are down, and miss the cases in which no doubt arises. A changed record grows by about 30 bytes for each changed field. If both copies changed the same field, the later change stands.
- **Test.** `a_change_to_an_old_copy_of_the_catalog_undoes_no_later_one`, and those of `directory/merge.rs`.
