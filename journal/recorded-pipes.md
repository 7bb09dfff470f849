# Recorded pipes

The log holds only H.264 or HEVC in FLV or MPEG-TS, so any other pipe, device or live URL is put in MPEG-TS first. [A check](check-of-the-input.md#finds) found that this gave wrong answers which an unrecorded pipe does not.

## Causes

| Symptom | Cause |
|---|---|
| The first picture twice | The sound was encoded as AAC, which puts 21 ms before the first sample. With the 21 ms of the source's own AAC that is more than a frame, and a file's sound is played from its start. The B-frames had nothing to do with it |
| 139 frames for 91 | A fragment of MP4 has all its pictures and then all its sound. The copy kept that order, and a pushed stream waits only a second for its first sound |
| The first colours and size for ever | One ffmpeg decoded and encoded, and its encoder is set up once |
| Half a file was a success | Only the decoder compared what came with the stated length |
| A refused pipe failed every later run | Its log was left as a backlog, which the usual grid could not encode either |

The first four have one cause: a second way of reading an input, which had to repeat all that the first knows.

## Options

| Option | Verdict |
|---|---|
| Log the pipe's own bytes, and decode them as if unrecorded | Exact, but a log must be cut wherever frames are saved, and resumed there. That needs a parser for every container. Not built |
| Copy AAC, and encode other sound | Leaves the error for other codecs, and loses an MP4's edit list. Not built |
| Have ffmpeg's filters convert colours before its encoder | They cannot tell that H.264's tags have ended, and cannot change the size. Not built |
| Open every input with the usual decoder. Copy if its first picture allows, and otherwise encode what that decoder gives. Carry sound as PCM (SMPTE 302M) | Chosen |

The survey and the table of encoder options for each shape are gone, and so is the refusal of a pose or bounds, since the decoder has already made the sphere upright. PCM has no lead-in, so an encoder can be replaced at a change of size without a seam in the sound. It takes 1.9 Mbit/s of the spool where AAC took 0.26. A pipe that is encoded again passes its raw pictures through this process once more; that cost was not measured.

Only MP4 and Ogg are sorted by time on their way. Sorting holds a picture until its sound comes, where a crash would lose it, and a track that stops delays the other.

## A frame more after a kill

A `publish` that was killed while it recorded a pipe of Matroska or MP4 saved 61 frames for 60. The next process decoded the log as a live stream, since the log did not say that it was of a pipe.
A live stream gets a still for any sound that outlasts its pictures, and AAC's padding always does. A pipe gets none for under 50 ms. Exports had since come to leave that still out, which hid the fault there, but the take kept it.
The same cause dropped the sound from before the first picture, if the kill came before any frame was kept, and would have shortened a pipe's long gaps. The log now says `is_piped`, and its backlog is timed by a pipe's rules.

**Wrong guess.** The first picture comes twice in fragmented MP4 with B-frames, and in Matroska with AAC at 60 frames/s. That has nothing to do with a kill: in those files the sound begins over a frame before the pictures, and it is kept.

## Nothing to export

A `publish` had once been killed while its pipe of MP4 had sent one fragment, and nothing was recorded. We wrote the start of 22 kinds of pipe, left each open, killed `publish` after 2.5 to 22 s, and ran `--spool-only`. That showed three causes.

| Cause | What it cost | Fix |
|---|---|---|
| ffmpeg searches 2,500 packets of SMPTE 302M for a compressed codec before it passes any packet on. Ours have 256 samples | Every pipe with sound that was put in MPEG-TS had no take until 13 s of it had come. Tests missed that, since their pipes ended, which ends the search | The decoder of PCM is told to search one packet |
| A log without a take was removed when its input failed | After 15 s without a picture, `publish` gave up and erased all that it had logged: 7 s of 7 | Only a refusal drops the log. A stall leaves it as a backlog |
| The log began only once ffmpeg had studied the pipe and given a picture | A kill lost, in silence, 3 s of bare H.264 or MPEG-PS, and half a second of MP4 or NUT. MPEG-2 in MPEG-TS was named as lost | The log has the pipe's own bytes until its first take, up to 32 MiB. The next process makes its pieces of those |

The first two together give just what was reported, if the kill came after `publish` had given up. The pipe's own bytes need no parser here, since they are only ever read from their start.
A shorter study was no cure: `-analyzeduration` of one second changed nothing for MP4, and any study has a length.

**Wrong guess.** We took the third cause for the report's. But a fragment of 3.5 s gets through ffmpeg's study at any frame rate that we tried, and was recorded whole after an early kill.

## What is still not the same

The log's times are whole milliseconds, so sound can lie up to 1 ms otherwise against its picture. It has 16 bits.
