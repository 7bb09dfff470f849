# A short take returned at each new home

**Found by** an independent check of a whole cluster's record (census-4).

**How it showed.** A camera pushed for two seconds and hung up. `camera.returned` and `camera.lost` were told after 34 s and 64 s, and the call's end was dated at 64 s.

**Cause.** An ingest that waits for its camera changes homes, and sends each new one the last frames. A home took the frames of a take of under two seconds for new.

**Fix.** Only a take's first homes do. Any later one waits until it gains a frame. If the homes change in a take's first second, its bill begins a second later.

**Test.** `a_later_home_of_a_short_take_calls_it_live_only_once_it_gains_a_frame`.
