# RTMP set memory aside for sixteen long messages

Reports: none; found while giving the fuzz targets a limit on memory.

**How it showed.** A camera with a stream key could begin a message of 16 MiB on each of 16 chunk streams and finish none, which held 256 MiB in the ingest.

**Cause.** Only a stranger's announced lengths had a limit.

**Fix.** The longest messages of all chunk streams may add up to 32 MiB. An encoder's only long ones are pictures, on one stream.

**Test.** `a_camera_may_begin_the_longest_message_on_two_chunk_streams_and_no_more`.
