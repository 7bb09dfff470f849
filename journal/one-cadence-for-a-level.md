# One cadence for a level

**Problem.** Late turns wait for old chains. Each tile ended its chain by its own bytes, at a turn that came every 16 frames. So the three tiles of a focus could all be old at once, and a relay could only guess when a keyframe would come.

**Chosen.** The moving tiles of a level share one interval, and take evenly spaced turns in it (`encode/cadence.rs`). The interval is that at which keyframes are a set share of the level's bytes.
