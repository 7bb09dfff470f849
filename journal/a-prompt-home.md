# A prompt home

## The question for many machines

One machine can swamp a home with scripted relays, but cannot serve 100,000 viewers or carry the trees of 270 real relays.
So: when a zone dies under 100,000 real viewers, do the homes now stay prompt, and does the camera keep them? The homes' own counts of how long packets waited answer that, even if the load drivers are late.
