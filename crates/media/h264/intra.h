// Chooses how a macroblock is predicted from its own frame.
//
// Every mode's error is transformed. The sums of the coefficients rank the modes, and the best few are quantised.
#pragma once

#include "directions.h"
#include "frame.h"
#include "residual.h"

namespace panorelay {

class IntraCoder {
 public:
  IntraCoder(Syntax& syntax, ResidualCoder& residual, const Quality& quality, Frame& frame, int trials)
      : syntax_(syntax),
        residual_(residual),
        frame_(frame),
        stride_(frame.Stride(0)),
        trials_(trials),
        error_bits_(1 / quality.lambda),
        chroma_error_bits_(1 / quality.chroma_lambda),
        size_bits_(0.8f / (kUnitWeight * sqrtf(quality.lambda))) {}

  // Codes luma in blocks of one size, and reconstructs it in the frame. Returns false once the cost of
  // the quarters so far reaches their limit.
  template <int kSide>
  bool CodeLuma(const Place& place, const Luma& source, Quarters limits, Choice& choice) {
    Macroblock& own = choice.macroblock = {};
    own.kind = Kind::kIntra;
    own.has_8x8_transform = kSide == 8;
    choice.cost = syntax_.TypeBits(place, Kind::kIntra, 0) + syntax_.TransformBits(place, kSide == 8);
    for (int quarter = 0; quarter < 4; quarter++) {
      const float before = choice.cost;
      kSide == 8 ? Code8x8(place, source, quarter, choice) : CodeFour(place, source, quarter, choice);
      costs[quarter] = choice.cost - before;
      if (choice.cost >= limits[quarter]) return false;
    }
    return true;
  }

  // What each quarter of the last luma cost.
  Quarters costs;

  // Chooses the mode of chroma, and gives its prediction. A direction takes about two bits more than the mean.
  void PredictChroma(const Place& place, const Pair& source, Macroblock& own, Pair& best) const {
    float least = INFINITY;
    for (int mode = 0; mode < 3; mode++) {
      if ((mode == 1 && !place.column) || (mode == 2 && !place.row)) continue;
      Pair prediction;
      for (int plane = 0; plane < 2; plane++) {
        const uint8_t* block = frame_.At(1 + plane, place.column, place.row);
        panorelay::PredictChroma(mode, block, frame_.Stride(1), place, prediction.samples + 8 * plane);
      }
      const float cost = Sum(SquaredErrors(source, prediction)) * chroma_error_bits_ + (mode ? 2 : 0);
      if (cost >= least) continue;
      least = cost;
      best = prediction;
      own.chroma_mode = mode;
    }
  }

 private:
  static constexpr int kUnitWeight = 256;

  // The sizes of the coefficients, as an orthonormal transform would give them, summed over rows.
  template <int kSide>
  static __m256i Sizes(const Row* rows) {
    static constexpr int16_t kWeights[2][3][8] = {
        {{64, 40, 64, 40, 64, 40, 64, 40}, {40, 26, 40, 26, 40, 26, 40, 26}, {64, 40, 64, 40, 64, 40, 64, 40}},
        {{32, 30, 40, 30, 32, 30, 40, 30}, {30, 28, 38, 28, 30, 28, 38, 28}, {40, 38, 51, 38, 40, 38, 51, 38}}};
    __m256i sums = {};
#pragma GCC unroll 8
    for (int row = 0; row < kSide; row++) {
      const __m256i weights = LoadTwice(kWeights[kSide / 8][row % 2 ? 1 : row % 4]);
      sums = AddProducts(sums, _mm256_abs_epi16(__m256i(rows[row])), weights);
    }
    return sums;
  }

  // A mode's estimated bits above its index, so that the best is found without a branch.
  static uint32_t Rank(float bits, int index, bool is_allowed) {
    return (int(16 * bits) << 4 | index) | -int(!is_allowed);
  }

  // Takes the lowest rank out, and returns its index. Returns -1 if it is too far behind the first for a trial.
  template <int kCount>
  static int TakeBest(uint32_t* ranks, uint32_t& limit) {
    uint32_t best = ranks[0];
    for (int at = 1; at < kCount; at++) best = std::min(best, ranks[at]);
    if (best >= limit) return -1;
    limit = std::min<uint32_t>(limit, best + best / 10 + Rank(2, 0, true));
    ranks[best & 15] = UINT32_MAX;
    return best & 15;
  }

  uint8_t* BlockAt(const Place& place, int x, int y) const {
    return frame_.At(0, place.column, place.row) + 4 * (y * stride_ + x);
  }

  void Code8x8(const Place& place, const Luma& source, int quarter, Choice& choice) {
    Macroblock& own = choice.macroblock;
    const int x = quarter % 2 * 2, y = quarter / 2 * 2, predicted = place.PredictedMode(own, x, y);
    const Sides sides = Sides::Of(place, x, y, 2);
    const Edge<8> edge(BlockAt(place, x, y), stride_, sides);
    const float mode_bits[2] = {syntax_.ModeBits(false), syntax_.ModeBits(true)};
    Pair twice, predictions[5];
    Gather(source.samples + 64 * y + 4 * x, source.samples + 64 * y + 4 * x, 16, twice);
    Coefficients pairs[5];
    uint32_t ranks[10];
    for (int mode = 0; mode < kModes; mode += 2) {
      Predict(edge, mode, std::min(mode + 1, kModes - 1), predictions[mode / 2]);
      Transform<8>(twice.samples, predictions[mode / 2].samples, pairs[mode / 2]);
      const Quarters sizes = SumsOfLanes(Sizes<8>(pairs[mode / 2].rows), __m256i{}) * size_bits_;
      for (int at : {mode, mode + 1}) {
        ranks[at] = Rank(sizes[at % 2] + mode_bits[at == predicted], at, sides.Modes() >> at & 1);
      }
    }
    const float empty_bits = syntax_.PatternBits(place, own, quarter, false);
    const float flag_bits = syntax_.PatternBits(place, own, quarter, true) - empty_bits;
    float least = INFINITY;
    uint32_t limit = UINT32_MAX;
    int best = kMeanMode;
    for (int trial = 0, mode; trial < trials_ && (mode = TakeBest<kModes>(ranks, limit)) >= 0; trial++) {
      uint64_t candidates[2];
      residual_.large.FindLarge(pairs[mode / 2], candidates);
      Levels levels;
      const float cost = SquaredErrors(twice, predictions[mode / 2])[mode % 2] * error_bits_ +
                         mode_bits[mode == predicted] -
                         residual_.Choose8x8(pairs[mode / 2], mode % 2, candidates[mode % 2], flag_bits, levels);
      if (cost >= least) continue;
      least = cost;
      best = mode;
      choice.luma[quarter] = levels;
    }
    choice.cost += least + empty_bits;
    for (int at : {0, 1, 4, 5}) own.modes[4 * y + x + at] = best;
    if (choice.luma[quarter].present) {
      own.luma_pattern |= 1 << quarter;
      own.coded |= BlocksOf(quarter);
      Coefficients restored = {};
      residual_.large.Restore(choice.luma[quarter], best % 2, restored);
      AddResidual<8>(restored, predictions[best / 2].samples);
    }
    CopyBlock<8>(BlockAt(place, x, y), stride_, predictions[best / 2].samples + best % 2 * 8, 16);
  }

  void CodeFour(const Place& place, const Luma& source, int quarter, Choice& choice) {
    Macroblock& own = choice.macroblock;
    choice.luma[quarter].present = 0;
    float empty_bits = 0;
    for (int nth = 4 * quarter; nth < 4 * quarter + 4; nth++) {
      const int neighbours = Syntax::CodedNeighbours(place, own, BlockX(nth), BlockY(nth));
      empty_bits += syntax_.cabac.Bits(kLuma4x4.coded + neighbours, false);
      Code4x4(place, source, nth, neighbours, choice);
    }
    const bool is_coded = choice.luma[quarter].present;
    choice.cost += syntax_.PatternBits(place, own, quarter, is_coded) + (is_coded ? empty_bits : 0);
    own.luma_pattern |= is_coded << quarter;
  }

  // A slot is one of the eight blocks of a pair, in the order of coding.
  void Code4x4(const Place& place, const Luma& source, int nth, int neighbours, Choice& choice) {
    Macroblock& own = choice.macroblock;
    const int x = BlockX(nth), y = BlockY(nth), predicted = place.PredictedMode(own, x, y);
    const Sides sides = Sides::Of(place, x, y, 1);
    const float mode_bits[2] = {syntax_.ModeBits(false), syntax_.ModeBits(true)};
    Pair copies, predictions;
    Predict(Edge<4>(BlockAt(place, x, y), stride_, sides), predictions);
    for (int row = 0; row < 8; row++) {
      Store128(copies.samples + 16 * row,
               _mm_broadcastd_epi32(_mm_loadu_si32(source.samples + 64 * y + 16 * (row % 4) + 4 * x)));
    }
    Coefficients pair;
    Transform<4>(copies.samples, predictions.samples, pair);
    const __m256i halves = _mm256_hadd_epi32(Sizes<4>(pair.rows), Sizes<4>(pair.rows + 4));
    const __m256 sizes = _mm256_cvtepi32_ps(_mm256_shuffle_epi32(halves, 0xd8)) * size_bits_;
    uint32_t ranks[8];
    for (int slot = 0; slot < 8; slot++) {
      const int mode = kModes4x4[slot];
      ranks[slot] = Rank(sizes[slot] + mode_bits[mode == predicted], slot, sides.Modes() >> mode & 1);
    }
    uint64_t candidates[2];
    residual_.small.FindLarge(pair, candidates);
    const auto corner = [&](int slot) { return predictions.samples + 64 * BlockY(slot) + 4 * BlockX(slot); };
    const auto packed = [](const uint8_t* block) {
      uint8_t samples[16];
      CopyBlock<4>(samples, 4, block, 16);
      return Widened(samples);
    };
    const __m256i exact = packed(copies.samples);
    Levels best, levels;
    int best_slot = kMeanMode;
    float least = INFINITY;
    uint32_t limit = UINT32_MAX;
    for (int trial = 0, slot; trial < trials_ && (slot = TakeBest<8>(ranks, limit)) >= 0; trial++) {
      const int block = slot / 4, first = slot % 4 * 16;
      const __m256i error = _mm256_sub_epi16(exact, packed(corner(slot)));
      const float cost = Sum(SumsOfLanes(_mm256_madd_epi16(error, error), __m256i{})) * error_bits_ +
                         mode_bits[kModes4x4[slot] == predicted] -
                         residual_.Choose4x4(pair, block, slot % 4, candidates[block], neighbours,
                                             levels.values + first, levels.present);
      if (cost >= least) continue;
      least = cost;
      best_slot = slot;
      best.present = levels.present << first;
      memcpy(best.values + first, levels.values + first, 16 * sizeof(int16_t));
    }
    choice.cost += least;
    own.modes[4 * y + x] = kModes4x4[best_slot];
    if (best.present) {
      const int first = best_slot % 4 * 16;
      Levels& quarter = choice.luma[nth / 4];
      quarter.present |= best.present >> first << nth % 4 * 16;
      memcpy(quarter.values + nth % 4 * 16, best.values + first, 16 * sizeof(int16_t));
      own.coded |= 1 << (4 * y + x);
      Coefficients restored = {};
      residual_.small.Restore(best, best_slot / 4, restored);
      AddResidual<4>(restored, predictions.samples);
    }
    CopyBlock<4>(BlockAt(place, x, y), stride_, corner(best_slot), 16);
  }

  Syntax& syntax_;
  ResidualCoder& residual_;
  Frame& frame_;
  const ptrdiff_t stride_;
  // The most modes of a block that are quantised.
  const int trials_;
  // The bits that a squared error is worth, and about what a sum of `Sizes` costs.
  const float error_bits_, chroma_error_bits_, size_bits_;
};

}  // namespace panorelay
