# Recovery cut logs that it could not read

Reports: recording-4.

A relay that started while its reads failed emptied every log, and said nothing.

The walk over a log took a failed read for "no record here", and the file was then cut after the last record found.

A scan now remembers that a read failed. Such a segment is not cut, added to or removed by trimming. The error is logged, and the segment is read again after
1 s, then less often, up to once a minute. Until then the relay tells readers that it may have more, so they say *out of reach* and not *lost*, and a drain waits.
A segment with a sector that stays bad is tried for as long as the relay runs, and a drain of that relay then takes its full time.

Tests: `a_log_is_never_cut_for_a_read_that_failed`, `a_log_that_cannot_be_read_at_the_start_is_left_alone_and_found_once_it_can`,
`relays_that_could_not_read_their_disks_at_the_start_say_so_until_they_have`.
