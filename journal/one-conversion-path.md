# One path converts every picture, by what ffmpeg logs of it

**The problem.** ffprobe looked at the start of a stream, and from that we chose an ffmpeg filter for good. A URL was not probed, since it may open only once, so
its HDR was washed out. Nothing followed a change in mid-stream: ffmpeg scaled a picture that grew back to its first size. Stereo, pose, bounds and ambisonics
were not read at all, and an ffmpeg without `zscale` refused HDR.

| Option | Why not |
|---|---|
| More cases in the chosen filter, and a new ffmpeg at each change | Something must first notice the change, and a URL still cannot be probed |
| Copy a URL into MPEG-TS and treat it as pushed | It loses what MP4 and Matroska say, and cannot hold a device's raw pictures |
| Link libav into a child process of our own | It gives exact structures, but ties each binary to one version of the libraries |
| **ffmpeg only decodes, `showinfo` describes each picture, and Rust converts** | Chosen, though a log is not an interface |

Only the last was built. The log's words were compared between ffmpeg 5.1.9 and 9.0.2: two labels differ, and the values do not. Versions 6 to 8 were not tried.
A picture without a description is an error and not a guess, but a label that is renamed again would be missed, which `tests/formats` would show.

**Cost.** These are milliseconds of CPU for a frame of 3840x1920, for all of `publish --width 768` with its ffmpeg: three alternating runs of 30 frames on a busy
machine. The new figures are from the dev profile. The last column was taken later and alone, and its first row shows that the machine was quieter then.
The cores that an ingest sets aside do not count conversion, and never did.

| | Before | Each pixel converted | Two of each four converted |
|---|---|---|---|
| BT.709 | 86 to 96 | 78 to 88 | 64 to 67 |
| BT.601's matrix | 88 to 96 | 132 to 144 | 108 to 122 |
| BT.601's primaries too, which were ignored | 83 to 98 | 294 to 307 | 197 to 203 |
| HLG | 274 to 289 | 375 to 380 | 267 to 281 |

**Wrong guesses.**

- Clamping signals to 0 before linear light put a saturated colour 13 of 255 off, coming from BT.601's narrower gamut. The table now runs from -0.5 to 1.5.
- A decoder was expected to forget what a stream stops saying. HEVC's keeps saying HLG, H.264's keeps all colour tags, and ffmpeg 9 keeps an orientation.
  The first shows in the primaries. For the others a pushed stream gets a new decoder; a file is [corrected afterwards](#h264-that-ffmpeg-opens-itself). A new decoder at every change of the
  parameter sets was rejected, since adaptive senders make many.
- ffmpeg 5.1 turns only those H.264 pictures that carry the orientation message, which are the keyframes. Its log gives an angle that is the same for a mirror and a
  half turn, so we cannot turn the others. The demuxers repeat the message, and a file is corrected afterwards.
- Offering ffmpeg both stereo and ambisonic output made it fail on four unlabelled channels of Opus. Logging each packet's layout would interleave with the
  pictures' lines in a threaded ffmpeg. So the mix is chosen at the start, and an ambisonic input is opened twice. AAC's decoder overwrites what `SA3D` says,
  so only `ffprobe -nofind_stream_info` shows it.

## H.264 that ffmpeg opens itself

A file that ceased to state its colours kept the old ones without a word, and one whose orientation was only in its keyframes was refused. The log cannot tell
either from a correct stream, so something must read the packets.

| Option | Why not |
|---|---|
| Send files of FLV and MPEG-TS the way of pushed streams | Joined clips are more often MP4 or Matroska |
| Log the headers with `trace_headers` | A threaded ffmpeg keeps no order between those lines and the pictures' |
| Copy the packets as NUT | It drops parameter sets that arrive beside the packets, as FLV's do |
| **The same ffmpeg copies the packets as FLV, and our demuxer reads them** | Chosen. The input is still opened once, and under `tee` the copy fails harmlessly for other codecs |

Only the last was built. A picture finds its packet by timestamp. For a bare stream or AVI, the copy's timestamps were two frames off the pictures', so there it goes by
its place. ffmpeg refuses to copy a stream whose size it has not yet found, so an input whose first keyframe lies beyond the part that it studies is opened again, to
study up to five minutes.

ffmpeg 6.1, 7.1 and 9.0 were expected to turn only keyframes too. They keep the last orientation for good instead, and their logs are alike in both cases, so the version decides.

## Dual fisheye

One lit picture used to decide for the whole stream, and a torch on the floor passed for a lens. Stitching every stream under `--fisheye-fov` would be simplest, but one
ingest serves many cameras. Refusing on a guess loses a recording if the guess is wrong. So both circles must be lit, lit corners end the guess at once, metadata rules it
out, it is always reported, and without the flag it changes no pixel. A dark scene with two large lights to the left and right can still pass, while it lasts.
