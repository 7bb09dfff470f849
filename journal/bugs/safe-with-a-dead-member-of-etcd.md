# `status` said safe with a dead member of etcd

**Found by.** An independent test of known bugs (known-27).

**How it showed.** One member of three had exited. `status` said safe, and with the next machine stopped nothing was confirmed or read.

**Cause.** The verdict asked only whether some member answered.

**Fix.** It reads through every URL that the relay was given, and names those that fail.

**Test.** `recordings_are_not_called_safe_while_a_member_of_etcd_is_dead`.

**Cost.** A URL of a member that has been removed keeps `status` from saying safe, until it is taken out of the settings.
