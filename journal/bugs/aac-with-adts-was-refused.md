# AAC without its sequence header was refused

An independent test of unusual senders found it (reports-12). The pictures were blamed.

**Cause.** The track had no configuration, so the whole probe failed.

**Fix.** That is made from the header of ADTS.

**Test.** `aac_with_the_headers_of_adts_needs_no_setup`
