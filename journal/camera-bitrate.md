# Levels follow the camera's bitrate

**Problem.** The levels' bitrates depended only on the picture's size. A 4K camera of 8 Mbit/s took twice its own bytes in the archive, and no level can show more than the camera sent.

**Decided.** No level has more than 1.45 times the bitrate of the camera's pictures, as far as that raises its quantiser by three steps at most.
