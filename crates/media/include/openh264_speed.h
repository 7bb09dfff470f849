// OpenH264 asks the processor for its features at each change of quantiser, which traps in a virtual machine.
// This has it ask once. .cargo/config.toml has every C++ file include this first.
//
// Cargo does not watch this file: after a change, run `cargo clean -p openh264-sys2`.
#if __has_include("svc_base_layer_md.h") && defined(__x86_64__)
#include "cpu.h"

inline uint32_t CachedCpuFeatures(int32_t* processors) {
  static int32_t count = 0;
  static const uint32_t features = WelsCPUFeatureDetect(&count);
  if (processors) *processors = count;
  return features;
}
#define WelsCPUFeatureDetect CachedCpuFeatures
#endif
