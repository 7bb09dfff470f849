# A camera's catalog cut every link between relays

Reports: relay-6.

**How it showed.** A catalog with tiles of 4 Tbit/s made all relays hang up on each other, for every call.

**Cause.** One viewer's reservation followed the catalog, and took the relay's `Load` beyond what others accept.

**Fix.** The low level is believed up to 20 Mbit/s, and beyond that up to twice what has come. A relay clamps its own `Load` before sending it.

**Tests.** `a_catalog_of_absurd_bitrates_cuts_no_link_and_takes_no_room`, `a_load_that_is_clamped_is_valid_whatever_its_figures`.
