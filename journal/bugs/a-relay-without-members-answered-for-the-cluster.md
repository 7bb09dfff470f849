# A relay without a member list answered for the cluster

Reports: cluster-4, recording-10.

A relay that came back with an empty disk while etcd was down took itself for the whole cluster, and `list` said "No recordings".

It now refuses to be a reader's entry until it has been given a list, and says why. The reader waits 3 s for that, and uses any other entry meanwhile.

Tests: `a_relay_without_a_member_list_does_not_answer_for_the_cluster`, `a_relay_that_has_no_member_list_yet_does_not_say_that_there_are_no_recordings`.
