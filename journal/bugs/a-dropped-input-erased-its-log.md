# A dropped input erased its log

An independent test of the camera's side found it (camera-4, camera-16, known-50). A decoder's death, `replace-key` or `end` lost hundreds of pictures.

**Cause.** A log was removed on closing, whatever it held.

**Fix.** It is kept if its input failed or was left, or if over 1.5 s is in no take. A withdrawn key's backlog is played out.

**Test.** `a_log_is_given_up_only_once_its_takes_have_kept_its_stream`, `a_backlog_is_recorded_although_its_key_is_withdrawn`
