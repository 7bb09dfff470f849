# Small slips of the API

**Found by.** an independent test that followed the guides as a new user (its small slips).

**How it showed.** `Authorization: bearer` got 401. Viewers were `watching` after the camera had finished. A title could be a zero-width space. `replace-link` of an expired call gave an expired link. `PANORELAY_HWACCEL` kept a relay from starting. Two refusals named a wrong cause: a stream key for a call that was never made, and a claim of the wrong type. The example back end retried for ever in silence.

**Cause.** Each check was written for the usual case.

**Fix.** Nobody watches a finished take. The scheme is compared without case, a title needs a visible character, and an expired call's link cannot be replaced. The relay knows the variable. The refusals list those causes, and the example prints each failure. `/api/guide` still refuses a named guide's token, since its answer has the stream key and the guide's link, which would outlast that token's revocation.

**Test.** `openapi.test.ts`, `participants.test.ts`, `an_expired_call_gets_no_new_link` and `unknown_and_wrong_settings_are_refused`. The wordings have none.
