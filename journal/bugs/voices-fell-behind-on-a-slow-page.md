# Voices fell behind without limit on a slow page

Reports: player-5.

**How it showed.** With redraws of 33 ms, speech was 8 s late after 20 s, and in pieces.

**Cause.** On a busy thread Chromium's `AudioDecoder` finishes about one chunk for each redraw. Fifty came each second, and nothing bounded its queue.

**Fix.** The decoder is given one chunk at a time. The packets that have waited are joined into one Opus packet of up to 120 ms, and the oldest are
dropped beyond 160 ms (`web/src/opus.ts`). Firefox decodes such packets too. The camera's sound goes the same way. Decoding stays on the page's thread, so a slow page still adds
about three redraws of delay, and one of under eight redraws a second loses some speech.

**Test.** `web/test/opus.test.ts`.
