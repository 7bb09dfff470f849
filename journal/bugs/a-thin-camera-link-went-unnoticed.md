# A camera's thin link went unnoticed

**Found by.** an independent test of the pages in Chromium (pages-5).

**How it showed.** A camera pushed twice what its link carried. The picture was 17 s behind, while the API had no `problem` and the guide read "112 Mbit/s up".

**Cause.** The backlog was at the camera, and `behind_s` counts only what has arrived. The guide's figure was that of the link from the ingest to its relay.

**Fix.** An ingest compares the stream's time with its own. Under 85% for two windows of 5 s is a `problem`; with one window, every outage would be one. The total lag is not used, since a drifting clock or a reconnection adds to it too. So a link that is only a little too thin is still not told. Every guide's page shows the ingest's word, which `GET /api/viewer/NAME` gives to any guide's token. The player shows a bandwidth only while levels are left out for it, since only then is it known to be the bottleneck. An embedded player does not ask the API, so its site shows the `problem`.

**Test.** `a_thin_link_is_told_while_it_lasts_and_one_outage_is_not`, and "the owner and the guide are told of a stream that arrives too slowly". Also "a guide with its own token is told of a slow stream, and not of the ingest's uplink".

**Cost.** The guide's page asks the API every 2 s while the call is live, as its card does.
