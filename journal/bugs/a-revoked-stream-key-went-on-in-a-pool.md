# A revoked stream key went on in a pool

**Found by.** Reading where an ingest checks keys, and then a test on real processes.

**How it showed.** A stream key was revoked in the key file while a peer tiled its camera. The camera stayed live, and was recorded.

**Cause.** The tiler is shown a renewed key, whose text is another. The ingest that has the camera's own checked that only at a move.

**Fix.** That ingest checks the key whenever the camera sends more, and cuts it off.

**Test.** `a_camera_whose_key_is_revoked_in_the_file_is_cut_off_although_a_peer_tiles_it`.
