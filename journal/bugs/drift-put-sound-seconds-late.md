# A little drift put sound seconds late

Reports: ingest-3.

**How it showed.** With 48 kHz sound, a drift of 100 ppm or one lost AAC frame put the sound 6 to 10 s behind its picture, live and in the recording.

**Cause.** ffmpeg wrote AVI, in which only counts tell the time, and so had to pad the sound to its timestamps. Whenever its resampler started anew, it padded from the timestamp 0.

**Fix.** ffmpeg now writes NUT, with every picture and sample at its own timestamp, and pads nothing. `input/timeline.rs` gives each frame the picture and the sound
of its time. `input/soundtrack.rs` stretches sound by up to 2% to follow a drift, leaves a gap of over 25 ms silent, and squeezes an overlap.
Under 20 frames/s, where half a frame is too far, frames also follow the pictures' timestamps by up to 1%.
Pictures that wait for their sound are now held by our process and not by ffmpeg: for 1 s, or up to 4 s and 512 MiB where the sound has been that late.
Sound that is later still cannot be in step, and is dropped.

**Test.** `sound_stays_with_its_picture_when_the_clocks_drift`, `..._when_a_slow_camera_drifts_from_its_frame_rate`, `..._after_some_is_lost` and `..._in_a_file_that_has_lost_some`, in `crates/media/tests/inputs/pushed.rs`.
