# After a restore of etcd, relays called a running relay gone

**Found by.** An independent test of the operator's tools (tools-32).

**How it showed.** A relay was drained, etcd was restored, and the relay started again. Others missed its return for good.

**Cause.** A relay resumed its watch if its lease lived and the revision had not gone back. A snapshot has the leases, and a restored etcd soon passes the revision of the last change to the member list.

**Fix.** A relay reads the whole list whenever it connects. It also forgets that it wrote its own record at a later revision, which would have held up the next change of that.

**Test.** `a_member_that_joins_a_restored_etcd_at_a_revision_already_seen_is_not_missed`.

**Cost.** Each new connection reads the list, and the time until an absent member is passed over begins anew.
