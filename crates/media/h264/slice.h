// Decides macroblocks of one quality by their error and their bits, writes them, and reconstructs them.
#pragma once

#include "intra.h"
#include "motion.h"

namespace panorelay {

class SliceCoder {
 public:
  // A keyframe has no reference.
  SliceCoder(Syntax& syntax, const Quality& quality, Frame& frame, const Frame* reference, int columns, int rows)
      : syntax_(syntax),
        frame_(frame),
        reference_(reference),
        effort_(quality.effort),
        error_bits_(1 / quality.lambda),
        chroma_error_bits_(1 / quality.chroma_lambda),
        residual_(syntax, quality),
        intra_(syntax, residual_, quality, frame, reference ? 1 : 2),
        search_(reference ? *reference : frame, columns, rows, luma_, syntax, quality) {}

  void CodeIntra(const Source& source, const Place& place, Macroblock& own) {
    // In bits. Where large blocks cost less, small ones are not tried.
    const float kLeastCostForSmall = 200;
    source.Read(place.column, place.row, luma_, chroma_);
    Choice large, small;
    intra_.CodeLuma<8>(place, luma_, _mm_set1_ps(INFINITY), large);
    const bool is_small = large.cost > kLeastCostForSmall && TrySmallIntra(place, large.cost, small);
    FinishIntra(place, is_small ? small : large, own);
  }

  // `hints` are the last frame's motion here and one macroblock further down. Returns the motion that it found.
  Vector CodePredicted(const Source& source, const Place& place, const Vector hints[2], Macroblock& own) {
    source.Read(place.column, place.row, luma_, chroma_);
    reference_->Prefetch(place.column, place.row + 2);
    frame_.Prefetch(place.column, place.row + 1);
    const Trial& skip = search_.Begin(place);
    if (Sum(skip.errors) < effort_.search && TrySkip(place, skip, effort_.search_for_chroma, own)) {
      return skip.vector;
    }
    Prediction prediction = search_.SearchWhole(hints);
    const Trial& whole = *prediction.trials[0];
    if (Sum(whole.errors) > effort_.split) search_.Split(prediction);
    CodeBest(place, skip, prediction, own);
    return whole.vector;
  }

 private:
  // Codes the cheapest of a prediction with its residual, intra prediction, and a skip.
  void CodeBest(const Place& place, const Trial& skip, const Prediction& prediction, Macroblock& own) {
    Choice* inter = &choices_[0];
    inter->macroblock = {};
    inter->macroblock.kind = Kind::kInter;
    Luma luma;
    const Quarters errors = MotionSearch::Assemble(prediction, inter->macroblock, luma);
    inter = ChooseResidual(place, luma, errors);
    inter->cost += prediction.bits;
    if (TryIntra(place, errors, inter->cost, own)) return;

    Pair chroma;
    search_.PredictChroma(inter->macroblock, chroma);
    const float chroma_error = ChromaError(chroma);
    inter->cost += chroma_error + syntax_.ChromaPatternBits(place, 0);
    if (chroma_error > effort_.chroma) {
      inter->cost -= residual_.ChooseChroma(place, chroma_, chroma, inter->macroblock, chroma_levels_);
    }
    const float skip_limit = inter->cost - Sum(skip.errors) - syntax_.SkipBits(place);
    if (!prediction.shape && prediction.trials[0] == &skip && search_.IsSkip(skip)) {
      const bool is_empty = !inter->macroblock.luma_pattern && !inter->macroblock.chroma_pattern;
      if (is_empty || chroma_error < skip_limit) return Skip(place, skip, chroma, own);
    } else if (TrySkip(place, skip, skip_limit, own)) {
      return;
    }
    residual_.AddLuma(*inter, luma);
    StoreLuma(place, luma);
    Finish(place, *inter, chroma, own);
  }

  float ChromaError(const Pair& prediction) const {
    return Sum(SquaredErrors(chroma_, prediction)) * chroma_error_bits_;
  }

  // Skips the macroblock if that is allowed, and leaves less error in chroma than the limit.
  bool TrySkip(const Place& place, const Trial& skip, float chroma_limit, Macroblock& own) {
    if (chroma_limit <= 0 || !search_.IsSkip(skip)) return false;
    Pair chroma;
    search_.PredictChroma(skip.vector, chroma);
    if (ChromaError(chroma) >= chroma_limit) return false;
    Skip(place, skip, chroma, own);
    return true;
  }

  // Gives the first of `choices_` a residual, and returns it, or the second if the 4x4 transform does better.
  Choice* ChooseResidual(const Place& place, const Luma& luma, Quarters errors) {
    const int wanted = _mm_movemask_ps(_mm_cmpgt_ps(errors, _mm_set1_ps(effort_.quarter)));
    Choice &large = choices_[0], &small = choices_[1];
    large.cost = Sum(errors);
    residual_.ChooseLuma<8>(place, luma_, luma, wanted, large);
    if (Sum(errors) - large.cost < effort_.small_transform) return &large;
    small.macroblock = large.macroblock;
    small.macroblock.coded = small.macroblock.luma_pattern = 0;
    small.cost = Sum(errors);
    residual_.ChooseLuma<4>(place, luma_, luma, wanted, small);
    return small.cost < large.cost ? &small : &large;
  }

  // Codes the macroblock by intra prediction if its luma then costs less than that of a prediction with these errors.
  bool TryIntra(const Place& place, Quarters errors, float cost, Macroblock& own) {
    // A trial is given up once its first quarters cost this much more than their share.
    const Quarters kFactors = {1.3, 1.15, 1.05, 1}, kBits = {16, 14, 10, 0};
    const float gradients = search_.gradients.LeastEnergy() * error_bits_;
    if (Sum(errors) < effort_.intra + effort_.intra_gradients * gradients) return false;
    const Quarters shares = _mm_sqrt_ps(errors);
    const Quarters sums = {shares[0], shares[0] + shares[1], Sum(shares) - shares[3], Sum(shares)};
    const Quarters limits = _mm_min_ps(sums * (cost / Sum(shares)) * kFactors + kBits, _mm_set1_ps(cost));
    Choice& intra = choices_[2];
    if (!intra_.CodeLuma<8>(place, luma_, limits, intra)) return false;
    FinishIntra(place, intra, own);
    return true;
  }

  // Codes luma again in blocks of 4x4. Unless that costs less than the blocks of 8x8 did, it puts those back.
  bool TrySmallIntra(const Place& place, float large_cost, Choice& small) {
    // The quarters that are still to come are not expected to cost less than this share of what they did.
    const float kLeastShare = 0.95;
    Luma large;
    Gather(frame_.At(0, place.column, place.row), frame_.Stride(0), large);
    const Quarters costs = intra_.costs;
    const Quarters later = {costs[1] + costs[2] + costs[3], costs[2] + costs[3], costs[3], 0};
    if (intra_.CodeLuma<4>(place, luma_, large_cost - kLeastShare * later, small)) return true;
    StoreLuma(place, large);
    return false;
  }

  void FinishIntra(const Place& place, Choice& choice, Macroblock& own) {
    Pair chroma;
    intra_.PredictChroma(place, chroma_, choice.macroblock, chroma);
    residual_.ChooseChroma(place, chroma_, chroma, choice.macroblock, chroma_levels_);
    Finish(place, choice, chroma, own);
  }

  void Finish(const Place& place, const Choice& choice, Pair& chroma, Macroblock& own) {
    own = choice.macroblock;
    residual_.AddChroma(own, chroma_levels_, chroma);
    StoreChroma(place, chroma);
    syntax_.Write(place, own, choice.luma, chroma_levels_);
  }

  void Skip(const Place& place, const Trial& trial, const Pair& chroma, Macroblock& own) {
    own = {};
    own.kind = Kind::kSkip;
    std::fill_n(own.vectors, 4, trial.vector);
    StoreLuma(place, trial.luma);
    StoreChroma(place, chroma);
    syntax_.WriteSkip(place, own);
  }

  void StoreLuma(const Place& place, const Luma& luma) {
    CopyBlock<16>(frame_.At(0, place.column, place.row), frame_.Stride(0), luma.samples, 16);
  }

  void StoreChroma(const Place& place, const Pair& chroma) {
    CopyBlock<8>(frame_.At(1, place.column, place.row), frame_.Stride(1), chroma.samples, 16);
    CopyBlock<8>(frame_.At(2, place.column, place.row), frame_.Stride(1), chroma.samples + 8, 16);
  }

  Syntax& syntax_;
  Frame& frame_;
  const Frame* reference_;
  const Effort effort_;
  // The bits that a squared error is worth.
  const float error_bits_, chroma_error_bits_;
  // The source of the present macroblock.
  Luma luma_;
  Pair chroma_;
  ResidualCoder residual_;
  IntraCoder intra_;
  MotionSearch search_;
  Choice choices_[3];
  ChromaLevels chroma_levels_;
};

}  // namespace panorelay
