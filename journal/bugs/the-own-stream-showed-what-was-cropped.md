# The camera's own stream showed what the camera had cropped

**Found by.** An independent test of the clients and connectors (watch-1).

**How it showed.** With a crop at the left or the top, Chromium and Firefox showed the cropped rows or columns once they had changed over from tiles, and the sphere shifted by 15 degrees.

**Cause.** Such a stream was passed on, and the crop's origin is lost between a browser's decoder and its canvas.

**Fix.** Such a stream is always tiled. Correcting it in the player was not tried, since each browser and each hardware decoder would have to be checked. Its viewers lose the saving of a thin camera.

**Test.** `a_stream_that_a_browser_would_show_otherwise_or_late_has_no_unbroken_units`.
