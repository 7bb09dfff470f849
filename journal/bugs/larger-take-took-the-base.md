# A larger take took the base from admitted viewers

Found by an independent test of the live core (live-3).

**How it showed.** A camera was restarted at four times its bitrate while its call filled the cluster. Forty of 52 viewers froze, and all stayed at a third of the frame rate.

**Cause.** A camera of a known call was taken to need no more room.

**Fix.** A home refuses a new take with a larger base if that base, for all who are watching, fits neither their reservations nor the egress that is free with one relay or zone lost. The refusal says what share of the bitrate would fit (`router/cameras.rs`).
The alternative was to stop some feeds, which would break the promise to those viewers. The cost is that the camera must be started again at a lower bitrate.
Only the base is judged, so tiles may fall below the floor. A new take whose homes were both no homes of the last is not judged, since they do not know the audience.

**Test.** `a_larger_take_is_refused_only_if_its_base_would_not_reach_those_who_are_watching`, in `crates/relay/tests/cluster/stale_lists.rs`.
