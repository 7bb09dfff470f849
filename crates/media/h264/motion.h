// Finds the vectors of a macroblock. Costs are in bits, and an error counts as the bits that it is worth.
#pragma once

#include <array>

#include "frame.h"
#include "gradients.h"
#include "residual.h"

namespace panorelay {

// About what CABAC takes for the difference between a vector and the predicted one.
inline float VectorBits(Vector difference) {
  static constexpr auto kBits = [] {
    std::array<float, 64> bits = {0.7};
    for (int size = 1; size < 64; size++) {
      // The logarithm is interpolated between powers of two.
      const int power = 31 - __builtin_clz(size);
      bits[size] = 2.6 + 1.6 * (power - 1 + float(size) / (1 << power));
    }
    return bits;
  }();
  const auto bits = [](int value) { return kBits[std::min(abs(value), 63)]; };
  return bits(difference.right) + bits(difference.down);
}

// The prediction of some quarters by one vector.
struct Trial {
  Luma luma;
  // In bits: the errors, and about what they will cost once they are partly coded. Other quarters cost too much to use.
  Quarters errors, costs;
  Vector vector;
  // A bit for each quarter that it predicts.
  uint8_t mask;
  bool has_slopes;
  Slopes slopes;
};

// A macroblock's prediction from the reference.
struct Prediction {
  int shape;
  // The trial for each partition.
  Trial* trials[4];
  // What its type and vectors take, and that with the cost of its errors.
  float bits, cost;
};

// The search in one frame.
class MotionSearch {
 public:
  Gradients gradients;

  MotionSearch(const Frame& reference, int columns, int rows, const Luma& source, const Syntax& syntax,
               const Quality& quality)
      : reference_(reference),
        source_(source),
        syntax_(syntax),
        columns_(columns),
        rows_(rows),
        stride_(reference.Stride(0)),
        effort_(quality.effort),
        lambda_(quality.lambda),
        error_bits_(1 / lambda_),
        sad_lambda_(ceilf(sqrtf(lambda_) / 4)) {}

  // Turns to the next macroblock. Returns the prediction of a skip, or the nearest if that lies too far outside.
  Trial& Begin(const Place& place) {
    // Interpolation reads 3 samples beyond a block, and a vector may be 256 samples long at any level that we state.
    const int kReach = Frame::kMargin - 4, kLongest = 255;
    place_ = place;
    origin_ = reference_.At(0, place.column, place.row);
    least_ = {-4 * std::min(16 * place.column + kReach, kLongest), -4 * std::min(16 * place.row + kReach, kLongest)};
    most_ = {4 * std::min(16 * (columns_ - 1 - place.column) + kReach, kLongest),
             4 * std::min(16 * (rows_ - 1 - place.row) + kReach, kLongest)};
    predicted_ = place.Predicted({}, kWhole);
    skip_ = place.Skipped(predicted_);
    count_ = 0;
    tried_ = _mm256_set1_epi16(INT16_MAX);
    return *Try(kWhole, skip_);
  }

  bool IsSkip(const Trial& trial) const { return trial.vector == skip_; }

  // The best prediction by one vector. The hints are vectors of the last frame.
  Prediction SearchWhole(const Vector hints[2]) {
    gradients.Measure(source_);
    Best best = {trials_, INFINITY};
    Consider(0, kWhole, predicted_, trials_, best);
    if (predicted_ != skip_) Consider(0, kWhole, predicted_, Try(kWhole, predicted_), best);
    Descend(0, kWhole, predicted_, best);
    if (Sum(best.trial->errors) > effort_.whole_samples) {
      const Vector found = SearchWholeSamples(best.trial->vector, hints);
      if ((found - best.trial->vector).Length() > 2) {
        Luma& samples = trials_[count_].luma;
        Gather(WholeSampleOf(found), stride_, samples);
        const Vector step = Solve(gradients.SlopesOf(source_, samples), 0).Of(0);
        Trial* trial = Try(kWhole, found + Vector(Clamped(step.right, -3, 3), Clamped(step.down, -3, 3)));
        if (Consider(0, kWhole, predicted_, trial, best)) Descend(0, kWhole, predicted_, best);
      }
    }
    if (Sum(best.trial->errors) > effort_.neighbours) {
      for (Vector it : {place_.left->vectors[1], place_.above->vectors[2], hints[0]}) {
        if (Consider(0, kWhole, predicted_, Try(kWhole, it), best)) Descend(0, kWhole, predicted_, best);
      }
    }
    if (Sum(best.trial->errors) > effort_.nudge) Nudge(best);
    const float type_bits = syntax_.TypeBits(place_, Kind::kInter, 0);
    return {0, {best.trial}, type_bits + VectorBits(best.trial->vector - predicted_), type_bits + best.cost};
  }

  // Replaces a prediction by one vector with one by several, if the gradients promise a gain and that comes true.
  void Split(Prediction& prediction) {
    // About what a partition takes more if its vector differs, and what it takes in any case.
    const float kMovedBits = 4, kPartitionBits = 3.5;
    // How much comes true of what other trials gained in single quarters.
    const float kTrialShare = 0.7;
    Trial* whole = prediction.trials[0];
    const Slopes& slopes = SlopesOf(*whole);
    // What is left of a saved squared error, in bits, once the errors are partly coded.
    const float error_bits = Sum(whole->costs) / Sum(whole->errors) * error_bits_;
    Quarters least = whole->costs;
    for (int nth = 0; nth < count_; nth++) least = _mm_min_ps(least, trials_[nth].costs);
    float promises[4] = {};
#pragma GCC unroll 3
    for (int shape = 1; shape < 4; shape++) {
      const Quarters by_trials = Pooled(whole->costs - least, shape) * kTrialShare;
      const Quarters gains = _mm_max_ps(Solve(slopes, shape).gain * error_bits, by_trials) - kMovedBits;
      promises[shape] = (Sum(_mm_max_ps(gains, Quarters{})) / 4 - kPartitionBits) * kShapes[shape].count;
    }
    const int shape = std::max_element(promises, promises + 4) - promises;
    if (shape == 1 || promises[1] > effort_.other_shape) SearchShape<1>(prediction);
    if (shape == 2 || promises[2] > effort_.other_shape) SearchShape<2>(prediction);
    if (shape == 3 || promises[3] > effort_.other_shape) SearchShape<3>(prediction);
  }

  // Puts a prediction's partitions together, and gives `own` their vectors. Returns its errors.
  static Quarters Assemble(const Prediction& prediction, Macroblock& own, Luma& luma) {
    const Shape& shape = kShapes[own.shape = prediction.shape];
    Quarters errors;
    for (int nth = 0; nth < shape.count; nth++) {
      const Trial& trial = *prediction.trials[nth];
      for (int rest = shape.partitions[nth].Mask(); rest; rest &= rest - 1) {
        const int quarter = __builtin_ctz(rest), corner = quarter / 2 * 128 + quarter % 2 * 8;
        own.vectors[quarter] = trial.vector;
        errors[quarter] = trial.errors[quarter];
        if (shape.count > 1) CopyBlock<8>(luma.samples + corner, 16, trial.luma.samples + corner, 16);
      }
    }
    if (shape.count == 1) luma = prediction.trials[0]->luma;
    return errors;
  }

  void PredictChroma(Vector vector, Pair& to) const {
    const ptrdiff_t stride = reference_.Stride(1), offset = (vector.down >> 3) * stride + (vector.right >> 3);
    InterpolateChroma(reference_.At(1, place_.column, place_.row) + offset,
                      reference_.At(2, place_.column, place_.row) + offset, stride, vector.right & 7, vector.down & 7,
                      to);
  }

  void PredictChroma(const Macroblock& own, Pair& to) const {
    const Shape& shape = kShapes[own.shape];
    PredictChroma(own.vectors[0], to);
    for (int nth = 1; nth < shape.count; nth++) {
      const Partition it = shape.partitions[nth];
      Pair other;
      PredictChroma(own.vectors[it.First()], other);
      // Later partitions overwrite what this one takes too much.
      const __m256i columns = _mm256_set1_epi64x(~uint64_t(0) << 32 * it.x);
      for (int at = 64 * it.y; at < 128; at += 32) {
        Store256(to.samples + at, _mm256_blendv_epi8(Load256(to.samples + at), Load256(other.samples + at), columns));
      }
    }
  }

 private:
  static constexpr Partition kWhole = kShapes[0].partitions[0];
  static constexpr int kMostTrials = 40;
  static constexpr float kUnusable = 1e12;

  using Interpolator = decltype(TagMcFunc::luma);

  struct Best {
    Trial* trial;
    float cost;
  };

  static Interpolator FastestInterpolator() {
    static const Interpolator fastest = [] {
      TagMcFunc functions;
      int32_t processors;
      WelsCommon::InitMcFunc(&functions, WelsCPUFeatureDetect(&processors));
      return functions.luma;
    }();
    return fastest;
  }

  static Quarters Only(int mask, Quarters of, Quarters otherwise) {
    const __m128i signs = _mm_sllv_epi32(_mm_set1_epi32(mask), _mm_setr_epi32(31, 30, 29, 28));
    return _mm_blendv_ps(otherwise, of, _mm_castsi128_ps(signs));
  }

  const uint8_t* WholeSampleOf(Vector vector) const {
    return origin_ + (vector.down >> 2) * stride_ + (vector.right >> 2);
  }

  Vector Allowed(Vector vector) const {
    return {Clamped(vector.right, least_.right, most_.right), Clamped(vector.down, least_.down, most_.down)};
  }

  const Slopes& SlopesOf(Trial& trial) const {
    if (!trial.has_slopes) trial.slopes = gradients.SlopesOf(source_, trial.luma);
    trial.has_slopes = true;
    return trial.slopes;
  }

  Steps Solve(const Slopes& slopes, int shape) const {
    const float kDampingBits = 0.3;
    return gradients.Solve(slopes, shape, kDampingBits * lambda_);
  }

  // Predicts a partition by the allowed vector that is nearest to the given one.
  __attribute__((noinline)) Trial* Try(Partition it, Vector vector) {
    vector = Allowed(vector);
    // Its vector's first trial is reused, if that is among the first eight and covers the partition.
    const __m256i same = _mm256_cmpeq_epi32(tried_, _mm256_broadcastd_epi32(_mm_loadu_si32(&vector)));
    const int known = __builtin_ctz(_mm256_movemask_ps(_mm256_castsi256_ps(same)) | 256);
    if (known < 8 && !(it.Mask() & ~trials_[known].mask)) return trials_ + known;
    const __m256i is_next = _mm256_cmpeq_epi32(_mm256_set1_epi32(count_), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
    tried_ = _mm256_blendv_epi8(tried_, _mm256_broadcastd_epi32(_mm_loadu_si32(&vector)), is_next);
    if (count_ == kMostTrials) return trials_;
    Trial& trial = trials_[count_++];
    interpolate_(WholeSampleOf(vector) + 8 * (it.y * stride_ + it.x), stride_,
                 trial.luma.samples + 128 * it.y + 8 * it.x, 16, vector.right, vector.down, 8 * it.width,
                 8 * it.height);
    trial.vector = vector;
    trial.mask = it.Mask();
    trial.has_slopes = false;
    trial.errors = SquaredErrors(source_, trial.luma) * error_bits_;
    const Quarters uncoded = _mm_min_ps(trial.errors, _mm_set1_ps(effort_.uncoded));
    trial.costs = Only(it.Mask(), 2 * _mm_sqrt_ps(trial.errors * uncoded) - uncoded, _mm_set1_ps(kUnusable));
    return &trial;
  }

  // Returns whether a trial is the best so far for a partition. A skip takes less than any macroblock's type.
  bool Consider(int shape, Partition it, Vector predicted, Trial* trial, Best& best) const {
    const float bits = !shape && IsSkip(*trial) ? -1 : VectorBits(trial->vector - predicted);
    const float cost = Sum(Only(it.Mask(), trial->costs, Quarters{})) + bits;
    if (cost >= best.cost) return false;
    best = {trial, cost};
    return true;
  }

  // Follows the gradients while that pays.
  void Descend(int shape, Partition it, Vector predicted, Best& best) {
    const int kMostSteps = 6;
    for (int nth = 0; nth < kMostSteps; nth++) {
      const Steps steps = Solve(SlopesOf(*best.trial), shape);
      if (!(steps.gain[it.First()] > effort_.step * lambda_)) return;
      if (!Consider(shape, it, predicted, Try(it, best.trial->vector + steps.Of(it.First())), best)) return;
    }
  }

  // Tries a quarter of a sample downhill on each axis, and else uphill. The gradients do not see that interpolation
  // also smooths noise.
  void Nudge(Best& best) {
    const Slopes& slopes = SlopesOf(*best.trial);
    for (Vector step : {Vector(Sum(slopes.across) > 0 ? 1 : -1, 0), Vector(0, Sum(slopes.down) > 0 ? 1 : -1)}) {
      if (Consider(0, kWhole, predicted_, Try(kWhole, best.trial->vector + step), best)) continue;
      Consider(0, kWhole, predicted_, Try(kWhole, best.trial->vector - step), best);
    }
  }

  // Each partition starts from the best of the trials so far.
  template <int kShape>
  void SearchShape(Prediction& prediction) {
    Macroblock own;
    Prediction split = {kShape, {}, syntax_.TypeBits(place_, Kind::kInter, kShape)};
    split.cost = split.bits;
#pragma GCC unroll 4
    for (int nth = 0; nth < kShapes[kShape].count; nth++) {
      const Partition it = kShapes[kShape].partitions[nth];
      const Vector predicted = place_.Predicted(own, it);
      Best best = {trials_, INFINITY};
      for (int known = 0; known < count_; known++) Consider(kShape, it, predicted, trials_ + known, best);
      Descend(kShape, it, predicted, best);
      own.SetVector(it, best.trial->vector);
      split.trials[nth] = best.trial;
      split.bits += VectorBits(best.trial->vector - predicted);
      split.cost += best.cost;
    }
    if (split.cost < prediction.cost) prediction = split;
  }

  // The best of the first so many of eight vectors, once they are whole samples. It is given as its cost above the
  // vector itself, so that keeping the least takes no branch.
  template <int kCount>
  int64_t BestWhole(__m256i wanted) const {
    const auto all = [](Vector it) { return _mm256_broadcastd_epi32(_mm_loadu_si32(&it)); };
    const __m256i rounded = _mm256_add_epi16(wanted, _mm256_set1_epi16(2)) & _mm256_set1_epi16(~3);
    const __m256i vectors = _mm256_min_epi16(_mm256_max_epi16(rounded, all(least_)), all(most_));
    // A difference takes two bits for each in its exponent.
    const __m256i sizes = _mm256_abs_epi16(_mm256_sub_epi16(vectors, all(predicted_)));
    const auto exponents = [](__m256i of) {
      return _mm256_srli_epi32(_mm256_castps_si256(_mm256_cvtepi32_ps(of) + 0.5f), 23);
    };
    const __m256i both =
        _mm256_add_epi32(exponents(sizes & _mm256_set1_epi32(0xffff)), exponents(_mm256_srli_epi32(sizes, 16)));
    int32_t costs[8], offsets[8];
    uint32_t packed[8];
    Store256(costs,
             _mm256_madd_epi16(_mm256_sub_epi32(both, _mm256_set1_epi32(251)), _mm256_set1_epi32(2 * sad_lambda_)));
    Store256(offsets, _mm256_madd_epi16(_mm256_srai_epi16(vectors, 2), all({1, int(stride_)})));
    Store256(packed, vectors);
    int64_t least = INT64_MAX;
#pragma GCC unroll 8
    for (int nth = 0; nth < kCount; nth++) {
      least = std::min(least,
                       int64_t(costs[nth] + SampledSad(source_, origin_ + offsets[nth], stride_)) << 32 | packed[nth]);
    }
    return least;
  }

  // A diamond search, from the best of the vectors around it in this frame and the last.
  Vector SearchWholeSamples(Vector start, const Vector hints[2]) const {
    // A camera that shakes makes all of those wrong. So a poor start is compared with a ring around it.
    const int kLeastCostToWiden = 480;
    const __m256i kRing = _mm256_setr_epi16(32, 0, 16, 16, 0, 32, -16, 16, -32, 0, -16, -16, 0, -32, 16, -16);
    const __m256i kDiamond = _mm256_zextsi128_si256(_mm_setr_epi16(-4, 0, 4, 0, 0, -4, 0, 4));
    const auto bits = [](Vector it) { return _mm_cvtsi128_si32(_mm_loadu_si32(&it)); };
    int64_t least =
        BestWhole<7>(_mm256_setr_epi32(bits(start), bits(place_.left->vectors[1]), bits(place_.above->vectors[2]),
                                       bits(place_.above[1].vectors[2]), bits(hints[0]), bits(hints[1]), 0, 0));
    const auto around = [&](__m256i steps) { return _mm256_add_epi16(_mm256_set1_epi32(least), steps); };
    if (least >> 32 > kLeastCostToWiden * sad_lambda_) least = std::min(least, BestWhole<8>(around(kRing)));
    for (int64_t next; (next = BestWhole<4>(around(kDiamond))) < least;) least = next;
    return {int16_t(least), int16_t(least >> 16)};
  }

  const Frame& reference_;
  const Luma& source_;
  const Syntax& syntax_;
  const int columns_, rows_;
  const ptrdiff_t stride_;
  const Effort effort_;
  const float lambda_, error_bits_;
  const int sad_lambda_;
  const Interpolator interpolate_ = FastestInterpolator();
  // The rest is of the present macroblock.
  Place place_;
  const uint8_t* origin_;
  Vector least_, most_, predicted_, skip_;
  int count_;
  // The vectors of the first trials, and after those one that is never allowed.
  __m256i tried_;
  // One more is for scratch.
  Trial trials_[kMostTrials + 1];
};

}  // namespace panorelay
