# Two homes exceeded the limit on viewers, or left newcomers waiting

**Found by.** A review of the limits in the guides (L21), and an independent test of the core (core-12).

**How it showed.** Homes that did not hear each other each filled the call. A new ingest admitted before edges had reported their viewers, and never counted those of an edge that was cut off from it. Newcomers at such an edge were told to wait for a camera that was live.

**Cause.** Each home went by its own ledger. The second home held a request for as long as it heard the ingest, even if the asker did not.

**Fix.** The second home passes the request on to the ingest. The homes tell each other each second whom they see. While they are apart, each gives half of the places that were free, and a home that has taken a call over admits nobody for its first second (`router/cap.rs`).

Letting only the ingest admit is simpler, but would shut an empty call to all who reach only the other side. At first a home took the free places from the last answer alone. That was a second old, and one too many got in a minute later, when the other side's seats had expired.

**Test.** `crates/relay/tests/cluster/caps.rs`.

**Cost.** Calls with a limit have one more exchange between their homes each second. While those are apart, a newcomer can be told that the call is full although the other side has places left.
