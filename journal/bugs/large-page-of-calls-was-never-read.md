# A page of large calls was never read

- **Found by** a reading of the code (D13b).
- **How it showed.** It was not shown on real processes. A page of over 64 MiB, which about 160 calls with thousands of revoked names make, is never answered.
- **Cause.** Pages grew while they were quick, and a failure began the same listing again.
- **Fix.** A page that fails is asked for again at an eighth of its size.
- **Test.** `values_of_which_a_whole_page_is_never_answered_are_all_listed`.
