# A region without etcd hid its calls

Found by an independent test of the live core (live-7).

**How it showed.** The camera's region lost etcd and nothing else. After six leases some of its calls could not be found from the other region, and after sixty none could.

**Cause.** The other region first ranked its relays out, so the two looked for a call at different relays. Then it forgot their addresses and pins.

**Fix.** A relay whose viewers wait for a camera also asks the best two members of each other region, and up to eight that etcd has lost there (`router/links/far.rs`). Nothing waits for their answers. It costs those links while viewers wait.
A member that etcd has lost is pinged every five leases, and is forgotten only sixty leases after its last answer (`membership/src/etcd/ping.rs`).
Going by the calls' links would not do, since an idle cluster has none, and neither would records carried in `Homes`, since a relay must reach somebody to get those.
A relay that starts for the first time during such an outage still knows only what etcd lists.

**Test.** `regions_find_each_others_calls_while_one_is_out_of_etcds_reach`, in `crates/relay/tests/cluster/stale_lists.rs`, and `a_missing_member_is_not_forgotten_while_it_answers_at_an_address_of_its_own`, in `member_list.rs`.
