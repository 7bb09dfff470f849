# Keyframes of over 2 MB were cut in MPEG-TS

An independent test of the ingest found it. The lower part of such a picture, and of all that were predicted from it, was wrong, and nothing was counted.

**Cause.** [An earlier fix](large-srt-pictures-were-cut.md) only raised the size at which ffmpeg cuts a packet while its parser is off. No size is right: a stream may grow, and ffmpeg sets that much memory aside for every packet.

**Fix.** The parser is always on. By how it works, that costs SRT one frame of delay, which has not been measured.

**Test.** `a_keyframe_of_several_megabytes_in_mpeg_ts_is_decoded_whole`
