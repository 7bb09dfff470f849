# A second log of a take was ignored

- **Found by** an independent test of the operator's tools (operator-12).
- **How it showed.** Its frames were neither read nor erased.
- **Cause.** A log named by the number alone was left out if its take had another.
- **Fix.** Its files are renamed as further segments of that log.
- **Test.** `an_old_log_that_is_put_beside_its_takes_new_one_is_read_and_erased_with_it`.
