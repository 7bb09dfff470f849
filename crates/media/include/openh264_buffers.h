// Makes OpenH264's output buffers hold its worst case. .cargo/config.toml has every C++ file include
// this first, which is the only way in that the crate openh264-sys2 leaves.
//
// OpenH264 gives a frame as many bytes as the raw picture has, and its CABAC writer never checks
// for the end. journal/bugs/noise-overflowed-the-encoders-buffer.md shows that no picture takes over
// 5.3 times that. Before it adds escapes, the encoder asks for half as much again.
#if __has_include("wels_const.h") && __has_include("svc_enc_slice_segment.h")
#include "wels_const.h"
#undef COMPRESS_RATIO_THR
#define COMPRESS_RATIO_THR (8.0f)
#endif
