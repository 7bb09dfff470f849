# A faster export

**Problem.** `recording export` took 30 CPU seconds for each second of 8K, more than tiling had. Three quarters of that was x264 at `veryfast`. The rest was scaling, a fresh 44 MB picture for each
frame, and a pipe, all in one line with the encoder. It could not export a part, and its index was at the end, so a download played only once it was whole.

**x264's settings.** Four seconds of the stitched 4K hall, on one thread. PSNR is of luma, against the camera's own stream.

| Setting | CPU, s | Mbit/s | dB |
|---|---|---|---|
| `veryfast`, CRF 17: as it was, and now `--small` | 24 | 38 | 36.90 |
| `superfast`, CRF 17 | 15 | 59 | 37.01 |
| `ultrafast`, CRF 17 | 6.5 | 125 | 36.78 |
| `ultrafast`, QP 19, CABAC | 9.6 | 109 | 36.82 |
| `ultrafast`, QP 20, `subme=1` | 5.7 | 65 | 36.87 |
| The same with `8x8dct`, at CRF 17. **CRF 18 is the default** | 7.7 | 80 | 36.95 |
| The same at QP 19, with CABAC, three B-frames and deblocking | 9.2 | 57 | 37.10 |

I expected `ultrafast` to lose its bytes to CAVLC. It loses them to whole-pixel vectors: `subme=1` halves the file, and takes no longer, since there is less to code. Nothing under 10 s came near
`veryfast`'s size. So the trade-off is real, and both stay: the default file is about 1.8 times as large as it was, and `--small` gives the old one.

**Not built.** Joining the tiles' streams without decoding them: H.264 has no tiles, and each track changes its size at its own keyframes. Recording the camera's original stream: it would make an export a copy,
but doubles what an ingest sends and relays store, and replay needs the tiles anyway.

**The rest.** Tiles are pasted straight into one of two pictures that are used in turn, and a thread writes the other to a socket. A socket takes 0.7 cores for 8K, and a pipe of 1 MB 1.4. Scaling and ffmpeg's
memory are [as in the tiler](tiler-cpu.md).

**A part** is counted in the seconds of the whole MP4, since that is the only clock that a user has seen. Pauses and repeats shift those, and sound may be saved long after its picture, so every frame is
still fetched and its sound decoded. Pictures outside the part are not decoded, but for those since each track's last keyframe before it.

**The index** gets reserved room at the front (`-moov_size`). With `+faststart`, ffmpeg would copy the file once more, and the spherical metadata would then move every offset.
