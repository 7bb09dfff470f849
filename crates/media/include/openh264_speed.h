// Takes a quarter off the time of OpenH264's encoder, at the same picture. .cargo/config.toml has every C++
// file include this first. journal/tiler-cpu.md says what each part gains.
//
// Cargo does not watch this file: after a change, run `cargo clean -p openh264-sys2`.
#if __has_include("svc_base_layer_md.h")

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
#define WelsMdInterMb(...) OriginalMdInterMb(__VA_ARGS__)
#include "svc_base_layer_md.h"

namespace WelsEnc {

// Asks for a share of the samples that are eight macroblocks ahead. A macroblock touches 96 rows of samples,
// which is more streams than a processor follows by itself.
// Unless it is inlined, GCC finds that it has no effect, and drops the call.
__attribute__((always_inline)) inline void
PrefetchMacroblocks(const SDqLayer* layer, const SMB* mb, const SMbCache* cache) {
  const int kAhead = 8, kCacheLine = 64;
  const bool is_next_row = mb->iMbX + kAhead >= layer->iMbWidth;
  const int column = mb->iMbX + kAhead - (is_next_row ? layer->iMbWidth : 0);
#pragma GCC unroll 3
  for (int plane = 0; plane < 3; plane++) {
    // The macroblocks that share cache lines each fetch some of the rows.
    const int side = plane ? 8 : 16, sharers = kCacheLine / side, rows = side / sharers;
    const int turn = column % sharers, right = (column - turn - mb->iMbX) * side + kCacheLine - 1;
    for (int nth = 0; nth < rows; nth++) {
      const int row = (is_next_row ? side : 0) + turn * rows + nth;
      __builtin_prefetch(cache->SPicData.pEncMb[plane] + row * layer->iEncStride[plane] + right);
      __builtin_prefetch(cache->SPicData.pCsMb[plane] + row * layer->iCsStride[plane] + right);
      // The search reads the reference somewhat further down.
      const int stride = layer->pRefPic->iLineSize[plane];
      __builtin_prefetch(cache->SPicData.pRefMb[plane] + (row + side * 3 / 8) * stride + right);
    }
  }
  for (size_t at = 0; at < sizeof(SMB); at += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const char*>(mb + kAhead) + at);
  }
  __builtin_prefetch(mb->sMv + MB_BLOCK4x4_NUM * kAhead);
}

// Chooses how a macroblock of a predicted frame is coded. Unlike OpenH264's own, it always tries to skip, takes
// a skip without trying intra prediction, and tries smaller partitions only where the whole is badly predicted.
inline void(WelsMdInterMb)(sWelsEncCtx* context, SWelsMD* choice, SSlice* slice, SMB* mb, SMbCache*) {
  // In bits, as the sum of absolute differences over lambda.
  const int kLeastCostToPartition = 150;
  SDqLayer* layer = context->pCurDqLayer;
  SMbCache* cache = &slice->sMbCacheInfo;
  SWelsFuncPtrList* functions = context->pFuncList;
  PrefetchMacroblocks(layer, mb, cache);
  if (WelsMdInterJudgePskip(context, choice, slice, mb, cache, true)) {
    return WelsMdInterDecidedPskip(context, slice, mb, cache);
  }
  PredictSad(cache->sMvComponents.iRefIndexCache, cache->iSadCost, 0, &choice->iSadPredMb);
  choice->iCostLuma = WelsMdP16x16(functions, layer, choice, slice, mb);
  mb->uiMbType = MB_TYPE_16x16;
  if (functions->pfFirstIntraMode(context, choice, mb, cache)) return;
  if (choice->iCostLuma >= kLeastCostToPartition * choice->iLambda) {
    functions->pfInterFineMd(context, choice, slice, mb, choice->iCostLuma);
  }
  WelsMdInterMbRefinement(context, choice, mb, cache);
  WelsMdInterEncode(context, slice, mb, cache);
  WelsMdInterDoubleCheckPskip(mb, cache);
}

}  // namespace WelsEnc
#endif
