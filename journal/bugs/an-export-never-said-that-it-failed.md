# An export never said that it had failed

Found by an independent test of the API (api-3).

**How it showed.** On relays without ffmpeg, 30 polls were all answered `working`, while the export failed 30 times.

**Cause.** The request that polls an export also starts it, and started a failed one again at once.

**Fix.** A failure is answered once, and only the next request tries again. The catalog notes that it has been told, so that this holds whichever relays are asked.

**Tests.** `an_export_that_has_failed_says_so_before_it_is_tried_again`.
