# A partial import stopped for good at one damaged frame

**Found by.** An independent test of the operator's tools (keep-7).

**How it showed.** One bit of the archive had rotted, and `fetch --partial` had got the rest. `import --partial` said that some frames were lost unsaved, and failed each time, before the later takes and the notes.

**Cause.** The import offered each frame whose own parents were there. The uploader needs every frame since a chain's start, so it gave up those whose chains stepped over the gap.

**Fix.** The import leaves those frames out too, and names them with the gap.

**Cost.** They could be decoded, and are only in the file. That is at most the rest of one chain.

**Test.** `an_import_goes_on_past_a_missing_frame_that_no_other_depends_on`.
