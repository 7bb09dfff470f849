// Chooses how each macroblock of a predicted frame is coded, and reconstructs it. It is skipped, has one vector, or
// is intra. OpenH264 does the transforms, intra prediction, CABAC and deblocking.
//
// It relies on what src/codec/h264.rs sets: CABAC, one slice, one reference, and one quantiser in a frame.
#pragma once

#include "motion.h"
#include "quantiser.h"

namespace panorelay {

// The squared error that a bit is worth (Wiegand and Girod, 2001).
inline float Lambda(int qp) { return 0.85f * exp2f((qp - 12) / 3.0f); }

class SliceCoder {
 public:
  SliceCoder(sWelsEncCtx* context, SSlice* slice)
      : context_(context),
        layer_(context->pCurDqLayer),
        slice_(slice),
        cache_(&slice->sMbCacheInfo),
        functions_(context->pFuncList),
        qp_(context->iGlobalQp),
        lambda_(Lambda(qp_)),
        chroma_lambda_(Lambda(g_kuiChromaQpTable[qp_])),
        search_(context, lambda_),
        quantiser_(qp_) {}

  // Codes the next macroblock.
  void Code(SMB* mb) {
    // In bits. With less error, no other prediction than a skip's is tried.
    const float kLeastErrorToImprove = 26;
    Locate(mb);
    Prefetch(mb);
    mb->uiLumaQp = qp_;
    mb->uiChromaQp = g_kuiChromaQpTable[qp_];
    ClearResidual(mb);
    search_.Begin(mb, cache_->SPicData.pEncMb[0]);
    const bool is_poor = search_.best.errors.Sum() > kLeastErrorToImprove * lambda_;
    if (is_poor) search_.Improve();
    search_.Remember();
    const bool is_intra = is_poor && CodeIntra(mb);
    if (!is_intra) CodeInter(mb);
    // Nothing reads the vectors of its other blocks.
    mb->sP16x16Mv = mb->sMv[0] = is_intra ? Vector{} : search_.best.vector;
    if (mb->uiMbType != MB_TYPE_SKIP) {
      FillNeighborCacheIntra(cache_, mb, layer_->iMbWidth);
      UpdateNonZeroCountCache(mb, cache_);
    }
    functions_->pfWelsSpatialWriteMbSyn(context_, slice_, mb);
  }

 private:
  static void ClearResidual(SMB* mb) {
    mb->uiCbp = 0;
    memset(mb->pNonZeroCount, 0, MB_LUMA_CHROMA_BLOCK4x4_NUM);
  }

  void Locate(const SMB* mb) {
#pragma GCC unroll 3
    for (int plane = 0; plane < 3; plane++) {
      const int side = plane ? 8 : 16, offset = side * (mb->iMbY * layer_->iCsStride[plane] + mb->iMbX);
      cache_->SPicData.pEncMb[plane] =
          layer_->pEncData[plane] + side * (mb->iMbY * layer_->iEncStride[plane] + mb->iMbX);
      cache_->SPicData.pCsMb[plane] = layer_->pCsData[plane] + offset;
      cache_->SPicData.pRefMb[plane] = layer_->pRefPic->pData[plane] + offset;
    }
  }

  // Asks for a share of the samples that are eight macroblocks ahead. A macroblock touches 96 rows of samples,
  // which is more streams than a processor follows by itself.
  // Unless it is inlined, GCC finds that it has no effect, and drops the call.
  __attribute__((always_inline)) void Prefetch(const SMB* mb) const {
    const int kAhead = 8, kCacheLine = 64;
    const bool is_next_row = mb->iMbX + kAhead >= layer_->iMbWidth;
    const int column = mb->iMbX + kAhead - (is_next_row ? layer_->iMbWidth : 0);
#pragma GCC unroll 3
    for (int plane = 0; plane < 3; plane++) {
      // The macroblocks that share cache lines each fetch some of the rows.
      const int side = plane ? 8 : 16, sharers = kCacheLine / side, rows = side / sharers;
      const int turn = unsigned(column) % sharers, right = (column - turn - mb->iMbX) * side + kCacheLine - 1;
#pragma GCC unroll 4
      for (int nth = 0; nth < rows; nth++) {
        const ptrdiff_t row = (is_next_row ? side : 0) + turn * rows + nth, stride = layer_->iCsStride[plane];
        __builtin_prefetch(cache_->SPicData.pEncMb[plane] + row * layer_->iEncStride[plane] + right);
        __builtin_prefetch(cache_->SPicData.pCsMb[plane] + row * stride + right);
        // The search reads the reference somewhat further down.
        __builtin_prefetch(cache_->SPicData.pRefMb[plane] + (row + side * 3 / 8) * stride + right);
      }
    }
    for (size_t at = 0; at < sizeof(SMB); at += kCacheLine) {
      __builtin_prefetch(reinterpret_cast<const char*>(mb + kAhead) + at);
    }
    __builtin_prefetch(mb->sMv + MB_BLOCK4x4_NUM * kAhead);
    __builtin_prefetch(mb->pNonZeroCount + MB_LUMA_CHROMA_BLOCK4x4_NUM * kAhead);
    __builtin_prefetch(mb->pSadCost + layer_->iMbWidth + kAhead);
  }

  // Returns false, having coded nothing, unless intra prediction is the better.
  bool CodeIntra(SMB* mb) {
    const float kLeastErrorBits = 40, kExtraBits = 10;
    // Whole macroblocks are compared, and intra prediction then gains by its smaller blocks.
    const float kInterWeight = 1.25;
    if (search_.best.errors.Sum() < kLeastErrorBits * lambda_ + search_.gradients.LeastEnergy()) return false;
    const int sad = functions_->sSampleDealingFuncs.pfSampleSad[BLOCK_16x16](search_.source.samples, 16,
                                                                             search_.best.luma->samples, 16);
    SWelsMD choice;
    choice.iLambda = g_kiQpCostTable[qp_];
    choice.iCostLuma = kInterWeight * sad - kExtraBits * choice.iLambda;
    FillNeighborCacheIntra(cache_, mb, layer_->iMbWidth);
    return WelsMdFirstIntraMode(context_, &choice, mb, cache_);
  }

  void CodeInter(SMB* mb) {
    const bool may_skip = IsSame(search_.best.vector, search_.neighbourhood.skip);
    mb->uiMbType = MB_TYPE_16x16;
    CodeLuma(mb, may_skip);
    CodeChroma(mb);
    cache_->sMbMvp[0] = search_.neighbourhood.predicted;
    if (may_skip && !mb->uiCbp) mb->uiMbType = MB_TYPE_SKIP;
  }

  void CodeLuma(SMB* mb, bool may_skip) {
    // In bits: the least error of a quarter that is transformed, and what a skip saves.
    const float kLeastErrorBits = 34, kSkipBits = 8;
    const Prediction& best = search_.best;
    float gain_bits = 0;
    int poor = _mm_movemask_ps(_mm_cmpgt_ps(best.errors.of, _mm_set1_ps(kLeastErrorBits * lambda_)));
    for (; poor; poor &= poor - 1) gain_bits += CodeQuarter(mb, __builtin_ctz(poor));
    if (may_skip && gain_bits < kSkipBits) ClearResidual(mb);
    uint8_t* to = cache_->SPicData.pCsMb[0];
    const int stride = layer_->iCsStride[0];
    CopyBlock<16>(to, stride, best.luma->samples, 16);
    for (int coded = mb->uiCbp; coded; coded &= coded - 1) {
      const int quarter = __builtin_ctz(coded), x = quarter % 2 * 8, y = quarter / 2 * 8;
      functions_->pfIDctFourT4(to + y * stride + x, stride, best.luma->samples + 16 * y + x, 16,
                               cache_->pCoeffLevel + 64 * quarter);
    }
  }

  // Gives a quarter a residual, if that gains anything. Returns the gain in bits.
  float CodeQuarter(SMB* mb, int quarter) {
    const float kQuarterBits = 5;
    int16_t* coefficients = cache_->pCoeffLevel + 64 * quarter;
    const int corner = quarter / 2 * 128 + quarter % 2 * 8;
    functions_->pfDctFourT4(coefficients, search_.source.samples + corner, 16, search_.best.luma->samples + corner, 16);
    QuantisedBlock blocks[4];
    float gain_bits = -kQuarterBits;
#pragma GCC unroll 4
    for (int nth = 0; nth < 4; nth++) {
      blocks[nth] = quantiser_.Quantise(coefficients + 16 * nth, cache_->pDct->iLumaBlock[4 * quarter + nth]);
      gain_bits += blocks[nth].gain_bits;
    }
    if (gain_bits <= 0) return 0;
    mb->uiCbp |= 1 << quarter;
    for (int nth = 0; nth < 4; nth++) mb->pNonZeroCount[g_kuiMbCountScan4Idx[4 * quarter + nth]] = blocks[nth].count;
    return gain_bits;
  }

  void CodeChroma(SMB* mb) {
    const float kLeastErrorBits = 11;
    const Vector vector = search_.best.vector;
    const int stride = layer_->iCsStride[1], offset = (vector.iMvY >> 3) * stride + (vector.iMvX >> 3);
    Chroma source, prediction;
    PredictChroma(cache_->SPicData.pRefMb[1] + offset, cache_->SPicData.pRefMb[2] + offset, stride, vector.iMvX & 7,
                  vector.iMvY & 7, prediction);
    memset(cache_->pDct->iChromaDc, 0, sizeof cache_->pDct->iChromaDc);
#pragma GCC unroll 2
    for (int plane = 0; plane < 2; plane++) {
      uint8_t* to = cache_->SPicData.pCsMb[1 + plane];
      CopyBlock<8>(source.samples[plane], 8, cache_->SPicData.pEncMb[1 + plane], layer_->iEncStride[1]);
      CopyBlock<8>(to, stride, prediction.samples[plane], 8);
      if (SquaredError(source, prediction, plane) < kLeastErrorBits * chroma_lambda_) continue;
      int16_t* coefficients = cache_->pCoeffLevel + 256 + 64 * plane;
      functions_->pfDctFourT4(coefficients, source.samples[plane], 8, prediction.samples[plane], 8);
      WelsEncRecUV(functions_, mb, cache_, coefficients, 1 + plane);
      if (mb->uiCbp >> 4) functions_->pfIDctFourT4(to, stride, prediction.samples[plane], 8, coefficients);
    }
  }

  sWelsEncCtx* const context_;
  SDqLayer* const layer_;
  SSlice* const slice_;
  SMbCache* const cache_;
  SWelsFuncPtrList* const functions_;
  const int qp_;
  const float lambda_, chroma_lambda_;
  MotionSearch search_;
  const Quantiser quantiser_;
};

// The strengths of deblocking at the edges of a macroblock that has one vector (H.264, 8.7.2.1).
inline void EdgeStrengths(SWelsFuncPtrList*, SMB* mb, uint8_t strengths[2][4][4], Mb_Type, int32_t width,
                          int32_t has_left, int32_t has_top) {
  const __m128i transposition = _mm_setr_epi8(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
#pragma GCC unroll 2
  for (int is_top = 0; is_top < 2; is_top++) {
    const SMB* neighbour = mb - (is_top ? has_top * width : has_left);
    __m128i own = Load128(mb->pNonZeroCount), others = Load128(neighbour->pNonZeroCount);
    if (!is_top) {
      own = _mm_shuffle_epi8(own, transposition);
      others = _mm_shuffle_epi8(others, transposition);
    }
    const __m128i is_coded = _mm_min_epu8(_mm_or_si128(own, _mm_alignr_epi8(own, others, 12)), _mm_set1_epi8(1));
    const int outer = IS_INTRA(neighbour->uiMbType) ? 4 : Distance(mb->sP16x16Mv, neighbour->sP16x16Mv) >= 4;
    const __m128i all = _mm_max_epu8(_mm_add_epi8(is_coded, is_coded), _mm_cvtsi32_si128(outer * 0x01010101));
    memcpy(strengths[is_top], &all, sizeof all);
  }
}

inline int32_t CodePredictedSlice(sWelsEncCtx* context, SSlice* slice) {
  context->pFuncList->pfDeblocking.pfDeblockingBSCalc = EdgeStrengths;
  WelsInitSliceCabac(context, slice);
  SliceCoder coder(context, slice);
  const SDqLayer* layer = context->pCurDqLayer;
  for (int nth = 0; nth < layer->iMbWidth * layer->iMbHeight; nth++) coder.Code(layer->sMbDataP + nth);
  return ENC_RETURN_SUCCESS;
}

}  // namespace panorelay
