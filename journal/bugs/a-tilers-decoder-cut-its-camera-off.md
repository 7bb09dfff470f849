# A tiler's decoder cut its camera off

**Found by.** An independent test of the connectors and the pool (feed-8 and feed-10).

**How it showed.** A tiler's ffmpeg was killed, and the camera was cut off beside a warm standby. A tiler that could not start ffmpeg stayed the roomiest, and had every camera of the pool refused.

**Cause.** Every error of a decoder was blamed on the stream, and a front took every reason but two for final.

**Fix.** A tiler names its trouble, and the front tries another. Only a second failure within a minute is the stream's. A decoder that could not be started does not count as one.

**Test.** `a_camera_stays_connected_when_its_tilers_decoder_dies` and `a_tiler_that_cannot_start_a_decoder_is_passed_over`.
