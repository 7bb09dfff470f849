# Passing the camera's own stream on

**Problem.** Tiles are coded again from a picture that the camera has compressed already. From a thin camera they cost a viewer more than the whole stream would, and show less.

**Decided.** The camera's H.264 travels as one more track, the *original*, which a viewer takes in place of tiles while its link and its decoder carry it.
