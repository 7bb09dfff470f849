# An opened call refused its camera

Found by an independent test (rights-5, api-13).

**How it showed.** After `panorelay call NAME open` the ingest went on refusing.

**Cause.** A record followed its room only when someone read it.

**Fix.** Every relay follows the rooms that change, twice a second.

**Test.** `a_call_that_the_command_has_opened_takes_its_camera`, in `crates/cli/tests/cluster/api/rights.rs`.
