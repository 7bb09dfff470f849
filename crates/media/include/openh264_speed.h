// Has OpenH264 code predicted frames by inter/slice.h, which takes less time and gives a better picture. That needs
// AVX2: other processors run OpenH264's own code. .cargo/config.toml has every C++ file include this first.
// journal/motion-by-gradients.md says what each part gains.
//
// Cargo does not watch these files: after a change, run `cargo clean -p openh264-sys2`.
#if __has_include("svc_base_layer_md.h") && defined(__x86_64__)

#include <immintrin.h>

#include <algorithm>
#include <cmath>

#include "cpu.h"

// OpenH264 asks the processor for its features at each change of quantiser, which traps in a virtual machine.
inline uint32_t CachedCpuFeatures(int32_t* processors) {
  static int32_t count = 0;
  static const uint32_t features = WelsCPUFeatureDetect(&count);
  if (processors) *processors = count;
  return features;
}
#define WelsCPUFeatureDetect CachedCpuFeatures

// A macro with arguments renames OpenH264's function where it is declared and defined, but not where its
// address is taken. So the encoder's table of functions gets the one of that name below.
#define WelsCodePSlice(...) OriginalCodePSlice(__VA_ARGS__)

#include "decode_mb_aux.h"
#include "encode_mb_aux.h"
#include "ls_defines.h"
#include "svc_base_layer_md.h"
#include "svc_encode_mb.h"
#include "svc_encode_slice.h"
#include "svc_set_mb_syn.h"

namespace panorelay {
using namespace WelsEnc;
}

#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#include "inter/slice.h"
#pragma clang attribute pop
#else
#pragma GCC push_options
#pragma GCC target("avx2")
#include "inter/slice.h"
#pragma GCC pop_options
#endif

namespace WelsEnc {

inline bool HasAvx2() { return __builtin_cpu_supports("avx2"); }

inline int32_t(WelsCodePSlice)(sWelsEncCtx* context, SSlice* slice) {
  return HasAvx2() ? panorelay::CodePredictedSlice(context, slice) : OriginalCodePSlice(context, slice);
}

// Whether the caller's pictures are encoded where they lie. OpenH264 copies them only to fill up their last
// macroblocks, and for its own choice of partitions to compare each with an earlier one.
inline bool IsBorrowed(const SSourcePicture* source) {
  return HasAvx2() && source->iPicWidth % 16 == 0 && source->iPicHeight % 16 == 0;
}

inline int32_t Borrow(sWelsEncCtx* context, SPicture* picture, const SSourcePicture* source) {
  // OpenH264's assembly needs the alignment that any allocator gives.
  if ((reinterpret_cast<uintptr_t>(source->pData[0]) | source->iStride[0]) % 16) return ENC_RETURN_INVALIDINPUT;
  std::copy_n(source->pData, 3, picture->pData);
  std::copy_n(source->iStride, 3, picture->iLineSize);
  WelsGetEncBlockStrideOffset(context->pStrideTab->pStrideEncBlockOffset[0], source->iStride[0], source->iStride[1]);
  return ENC_RETURN_SUCCESS;
}

}  // namespace WelsEnc

// The copy and the comparison are each called in one place. The first word of the arguments tells that call, which
// becomes conditional, from the definition, which stays.
// clang-format off
#define WelsMoveMemoryWrapper(first, ...) COPY_##first, __VA_ARGS__)
#define COPY_SWelsSvcCodingParam WelsMoveMemoryWrapper(SWelsSvcCodingParam
#define COPY_pSvcParam IsBorrowed(kpSrc) ? Borrow(pCtx, pSrcPic, kpSrc) : WelsMoveMemoryWrapper(pSvcParam
#define VaaCalculation(first, ...) COMPARE_##first, __VA_ARGS__)
#define COMPARE_SVAAFrameInfo VaaCalculation(SVAAFrameInfo
#define COMPARE_pCtx if (!HasAvx2()) VaaCalculation(pCtx
// clang-format on
#endif
