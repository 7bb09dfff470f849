# Pictures of over 200 kB were damaged by SRT

**How it showed.** An 8K clip of 100 Mbit/s, pushed by SRT, was tiled at 3 to 5 frames/s on 24 threads, by 06bdbae too. From a file it went at about real time.

**Cause.** For MPEG-TS we turn ffmpeg's parser off, to save a frame of delay. Its demuxer cuts a packet at 204,800 bytes, and only the parser would have joined the parts. So the decoder got the first part
of each large picture and concealed the rest, slowly. No picture counted as dropped. No test had pushed a picture that large and looked at it.

**Fix.** `-max_packet_size` is four bits for each pixel, and at least 2 MB. An ffmpeg before 5.1 keeps its parser.

**Test.** `pushed_pictures_of_hundreds_of_kilobytes_are_decoded_whole`.
