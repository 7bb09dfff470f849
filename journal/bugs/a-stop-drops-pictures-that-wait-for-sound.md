# A clean stop of `publish` drops the pictures of a pipe that wait for their sound

**Found by.** An independent test of the connectors and cameras (lens-4). It is open.

**How it showed.** A pipe of fragmented MP4 stalled within a fragment, and `publish --record` got SIGTERM. It exited with 0, and 26 of 388 pictures were missing.

**Cause.** A stop does not flush the pieces that wait to be sorted, and a log's last moment is not recorded as a backlog.

**Fix.** None has been tried. The thread that holds those pieces is blocked in a read of the pipe, so a stop would have to end that read. Recording them as a backlog would make most clean stops say that the recording breaks off.

**Test.** None in `make test`.
