// Finds one motion vector for each macroblock. Costs are squared errors, and `lambda` is that of a bit.
#pragma once

#include "gradients.h"

namespace panorelay {

// In quarter samples.
using Vector = SMVUnitXY;

inline Vector VectorOf(int right, int down) { return {int16_t(right), int16_t(down)}; }
inline bool IsSame(Vector one, Vector other) { return LD32(&one) == LD32(&other); }
inline int Distance(Vector one, Vector other) {
  return std::max(abs(one.iMvX - other.iMvX), abs(one.iMvY - other.iMvY));
}
inline int Clamped(int value, int least, int most) { return std::min(std::max(value, least), most); }
inline int Median(int a, int b, int c) { return Clamped(c, std::min(a, b), std::max(a, b)); }
inline int ExpGolombBits(int value) { return 63 - 2 * __builtin_clz(2 * abs(value) + 1); }

// The vectors that a decoder derives for a macroblock from its neighbours' (H.264, 8.4.1).
struct Neighbourhood {
  // Those to the left, above, and diagonally above. An intra macroblock has zero.
  Vector vectors[3];
  // What its vector is coded against, and what it has if it is skipped.
  Vector predicted, skip;

  void Read(const SMB* mb, int width) {
    const int available = mb->uiNeighborAvail;
    const SMB* above_left = available & TOPLEFT_MB_POS ? mb - width - 1 : nullptr;
    const SMB* neighbours[3] = {available & LEFT_MB_POS ? mb - 1 : nullptr,
                                available & TOP_MB_POS ? mb - width : nullptr,
                                available & TOPRIGHT_MB_POS ? mb - width + 1 : above_left};
    int inter_count = 0;
    bool is_at_rest = false;
#pragma GCC unroll 3
    for (int nth = 0; nth < 3; nth++) {
      const bool is_inter = neighbours[nth] && !IS_INTRA(neighbours[nth]->uiMbType);
      vectors[nth] = neighbours[nth] ? neighbours[nth]->sP16x16Mv : Vector{};
      inter_count += is_inter;
      is_at_rest |= (nth < 2) & (!neighbours[nth] | (is_inter & IsSame(vectors[nth], {})));
    }
    const Vector a = vectors[0], b = vectors[1], c = vectors[2];
    predicted = inter_count == 1 ? VectorOf(a.iMvX + b.iMvX + c.iMvX, a.iMvY + b.iMvY + c.iMvY)
                                 : VectorOf(Median(a.iMvX, b.iMvX, c.iMvX), Median(a.iMvY, b.iMvY, c.iMvY));
    skip = is_at_rest ? Vector{} : predicted;
  }
};

struct Prediction {
  Vector vector;
  Luma* luma;
  Quarters errors;
  float cost;
};

// The search in one frame.
class MotionSearch {
 public:
  // The present macroblock. Its gradients are known only after `Improve`.
  Luma source;
  Neighbourhood neighbourhood;
  Gradients gradients;
  Prediction best;

  MotionSearch(const sWelsEncCtx* context, float lambda)
      : context_(context),
        layer_(context->pCurDqLayer),
        stride_(layer_->pRefPic->iLineSize[0]),
        lambda_(lambda),
        sad_lambda_(ceilf(sqrtf(lambda) / 4)) {
    best.luma = &buffers_[0];
    spare_ = &buffers_[1];
  }

  // Turns to the next macroblock, and predicts it as a skip would.
  void Begin(const SMB* mb, const uint8_t* samples) {
    mb_ = mb;
    CopyBlock<16>(source.samples, 16, samples, layer_->iEncStride[0]);
    reference_ = layer_->pRefPic->pData[0] + 16 * (mb->iMbY * stride_ + mb->iMbX);
    SetMvWithinIntegerMvRange(layer_->iMbWidth, layer_->iMbHeight, mb->iMbX, mb->iMbY, context_->iMvRange, &least_,
                              &most_);
    neighbourhood.Read(mb, layer_->iMbWidth);
    best.cost = INFINITY;
    Try(neighbourhood.skip, {});
  }

  // Looks for a better prediction.
  void Improve() {
    // In bits. A prediction with less error is near enough for the gradients alone.
    const float kLeastErrorToSearch = 70;
    gradients.Measure(source);
    if (!IsSame(neighbourhood.predicted, neighbourhood.skip)) Try(neighbourhood.predicted, {});
    Descend();
    if (best.errors.Sum() < kLeastErrorToSearch * lambda_) return;
    const Vector found = SearchWholeSamples();
    if (Distance(found, best.vector) <= 2) return;
    CopyBlock<16>(spare_->samples, 16, WholeSampleOf(found), stride_);
    const Step step = Solve(*spare_);
    if (Try(found, {Clamped(step.right, -3, 3), Clamped(step.down, -3, 3), 0})) Descend();
  }

  // Keeps the best vector for the next frame's search, as the motion over the lowest temporal layer's interval.
  // OpenH264 has that field for its own search, which does not run.
  void Remember() const {
    const int scale = 1 << context_->uiTemporalId;
    const Vector motion = VectorOf(best.vector.iMvX * scale, best.vector.iMvY * scale);
    memcpy(mb_->pSadCost, &motion, sizeof motion);
  }

 private:
  // That of the macroblock so many after this one.
  Vector Remembered(int later) const {
    Vector motion;
    memcpy(&motion, mb_->pSadCost + later, sizeof motion);
    return VectorOf(motion.iMvX >> context_->uiTemporalId, motion.iMvY >> context_->uiTemporalId);
  }

  const uint8_t* WholeSampleOf(Vector vector) const {
    return reference_ + (vector.iMvY >> 2) * stride_ + (vector.iMvX >> 2);
  }

  int Bits(Vector vector) const {
    return ExpGolombBits(vector.iMvX - neighbourhood.predicted.iMvX) +
           ExpGolombBits(vector.iMvY - neighbourhood.predicted.iMvY);
  }

  Step Solve(const Luma& prediction) const {
    const float kDampingBits = 0.3;
    return gradients.Solve(source, prediction, kDampingBits * lambda_);
  }

  // Follows the gradients while that pays.
  void Descend() {
    const int kMostSteps = 6;
    const float kLeastGainBits = 2;
    for (int nth = 0; nth < kMostSteps; nth++) {
      const Step step = Solve(*best.luma);
      if (!(step.gain > kLeastGainBits * lambda_ && Try(best.vector, step))) return;
    }
  }

  // Predicts with the allowed vector nearest to a step from `start`. Returns whether that is the best so far.
  __attribute__((noinline)) bool Try(Vector start, Step step) {
    const float kVectorBitShare = 0.7, kHeaderBits = 2;
    // Beyond this many bits' worth, a quarter's error is partly coded, and so costs less than in proportion.
    const float kUncodedErrorBits = 60;
    const Vector vector = VectorOf(Clamped(start.iMvX + step.right, 4 * least_.iMvX, 4 * most_.iMvX),
                                   Clamped(start.iMvY + step.down, 4 * least_.iMvY, 4 * most_.iMvY));
    context_->pFuncList->sMcFuncs.pMcLumaFunc(WholeSampleOf(vector), stride_, spare_->samples, 16, vector.iMvX,
                                              vector.iMvY, 16, 16);
    const Quarters errors = SquaredErrors(source, *spare_);
    const __m128 uncoded = _mm_min_ps(errors.of, _mm_set1_ps(kUncodedErrorBits * lambda_));
    const float bits = IsSame(vector, neighbourhood.skip) ? 0 : kVectorBitShare * Bits(vector) + kHeaderBits;
    const float cost = Quarters{2 * _mm_sqrt_ps(errors.of * uncoded) - uncoded}.Sum() + bits * lambda_;
    if (cost >= best.cost) return false;
    std::swap(spare_, best.luma);
    best = {vector, best.luma, errors, cost};
    return true;
  }

  // A diamond search, from the best of the vectors around it in this frame and the last.
  Vector SearchWholeSamples() const {
    // A camera that shakes makes all of those wrong. So a poor start is compared with a ring around it.
    const int kLeastCostToWiden = 300;
    static const Vector kRing[] = {{32, 0}, {16, 16}, {0, 32}, {-16, 16}, {-32, 0}, {-16, -16}, {0, -32}, {16, -16}};
    // The least cost, above its position, so that keeping it takes no branch.
    int64_t least = INT64_MAX;
    const auto test = [&](int right, int down) {
      const Vector vector = VectorOf(4 * Clamped((right + 2) >> 2, least_.iMvX, most_.iMvX),
                                     4 * Clamped((down + 2) >> 2, least_.iMvY, most_.iMvY));
      const int64_t cost = SampledSad(source, WholeSampleOf(vector), stride_) + sad_lambda_ * Bits(vector);
      least = std::min(least, cost << 32 | uint32_t(vector.iMvY) << 16 | uint16_t(vector.iMvX));
    };
    const int below = mb_->iMbY + 1 < layer_->iMbHeight ? layer_->iMbWidth : 0;
    const Vector* around = neighbourhood.vectors;
    for (Vector it : {best.vector, around[0], around[1], around[2], Vector{}, Remembered(0), Remembered(below)}) {
      test(it.iMvX, it.iMvY);
    }
    if (least >> 32 > kLeastCostToWiden * sad_lambda_) {
      const int right = int16_t(least), down = int16_t(least >> 16);
      for (Vector it : kRing) test(right + it.iMvX, down + it.iMvY);
    }
    for (int64_t before = INT64_MAX; least < before;) {
      before = least;
      const int right = int16_t(least), down = int16_t(least >> 16);
      for (int offset : {-4, 4}) {
        test(right + offset, down);
        test(right, down + offset);
      }
    }
    return VectorOf(int16_t(least), int16_t(least >> 16));
  }

  const sWelsEncCtx* context_;
  const SDqLayer* layer_;
  const ptrdiff_t stride_;
  const float lambda_;
  const int sad_lambda_;
  const SMB* mb_;
  const uint8_t* reference_;
  // The limits of its vector, in whole samples.
  SMVUnitXY least_, most_;
  Luma buffers_[2];
  Luma* spare_;
};

}  // namespace panorelay
