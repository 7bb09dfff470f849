// Codes what a prediction leaves, as far as that is worth its bits.
#pragma once

#include "quality.h"
#include "quantiser.h"
#include "syntax.h"

namespace panorelay {

// The 4x4 blocks of a quarter, as in `Macroblock::coded`.
inline int BlocksOf(int quarter) { return 0x33 << (quarter % 2 * 2 + quarter / 2 * 8); }

class ResidualCoder {
 public:
  const Quantiser<4>& small;
  const Quantiser<8>& large;

  ResidualCoder(Syntax& syntax, const Quality& quality)
      : small(Quantiser<4>::Of(quality.qp, quality.is_as_drawn)),
        large(Quantiser<8>::Of(quality.qp, quality.is_as_drawn)),
        chroma_(Quantiser<4>::Of(quality.chroma_qp, false)),
        syntax_(syntax),
        step_bits_(SquaredStep(small) / quality.lambda),
        chroma_step_bits_(SquaredStep(chroma_) / quality.chroma_lambda) {}

  // Each of these chooses levels for one block of a pair, and returns the bits that they gain.
  float Choose8x8(const Coefficients& pair, int block, uint64_t candidates, float flag_bits, Levels& levels) {
    const auto steps = [&](int at) { return large.Steps(pair, block, at); };
    float gain = 0;
    levels.present = syntax_.luma_8x8.Choose(candidates, steps, large.seen, step_bits_, flag_bits, levels.values, gain);
    return gain;
  }

  // Of the candidates, which are in the order of coding, it takes those of the `nth` 4x4 block.
  float Choose4x4(const Coefficients& pair, int block, int nth, uint64_t candidates, int neighbours, int16_t* values,
                  uint64_t& present) {
    const auto steps = [&](int at) { return small.Steps(pair, block, 16 * nth + at); };
    LevelCoder<kLuma4x4>& coder = syntax_.luma_4x4;
    float gain = 0;
    const float flag_bits = coder.FlagBits(neighbours);
    present = coder.Choose(candidates >> 16 * nth & 0xffff, steps, small.seen, step_bits_, flag_bits, values, gain);
    return gain;
  }

  // Gives the `wanted` quarters of a predicted macroblock their levels, and takes their gain off its cost.
  template <int kSide>
  void ChooseLuma(const Place& place, const Luma& source, const Luma& prediction, int wanted, Choice& choice) {
    Macroblock& own = choice.macroblock;
    Coefficients pair;
    uint64_t candidates[2];
    for (int quarter = 0; quarter < 4; quarter++) {
      const int block = quarter % 2;
      if (!block && wanted >> quarter & 3) {
        Transform<kSide>(source.samples + 64 * quarter, prediction.samples + 64 * quarter, pair);
        kSide == 8 ? large.FindLarge(pair, candidates) : small.FindLarge(pair, candidates);
      }
      const float empty_bits = syntax_.PatternBits(place, own, quarter, false);
      choice.cost += empty_bits;
      if (!(wanted >> quarter & 1) || !candidates[block]) continue;
      const float flag_bits = syntax_.PatternBits(place, own, quarter, true) - empty_bits;
      Levels& levels = choice.luma[quarter];
      const float gain = kSide == 8 ? Choose8x8(pair, block, candidates[block], flag_bits, levels)
                                    : ChooseFour(place, own, quarter, pair, candidates[block], levels) - flag_bits;
      if (gain <= 0 || !levels.present) {
        own.coded &= ~BlocksOf(quarter);
        continue;
      }
      choice.cost -= gain;
      own.luma_pattern |= 1 << quarter;
      if (kSide == 8) own.coded |= BlocksOf(quarter);
    }
    own.has_8x8_transform = kSide == 8 && own.luma_pattern;
    if (own.luma_pattern) choice.cost += syntax_.TransformBits(place, kSide == 8);
  }

  // Adds the residual of a predicted macroblock to its prediction.
  void AddLuma(const Choice& choice, Luma& samples) const {
    const Macroblock& own = choice.macroblock;
    for (int first = 0; first < 4; first += 2) {
      if (!(own.luma_pattern >> first & 3)) continue;
      Coefficients pair = {};
      for (int block = 0; block < 2; block++) {
        if (!(own.luma_pattern >> (first + block) & 1)) continue;
        const Levels& levels = choice.luma[first + block];
        own.has_8x8_transform ? large.Restore(levels, block, pair) : small.Restore(levels, block, pair);
      }
      uint8_t* half = samples.samples + 64 * first;
      own.has_8x8_transform ? AddResidual<8>(pair, half) : AddResidual<4>(pair, half);
    }
  }

  // Gives a macroblock's chroma its levels. Returns the bits that they gain.
  float ChooseChroma(const Place& place, const Pair& source, const Pair& prediction, Macroblock& own,
                     ChromaLevels& levels) {
    Coefficients pair;
    uint64_t candidates[2];
    Transform<4>(source.samples, prediction.samples, pair);
    chroma_.FindLarge(pair, candidates);
    float dc_gain = 0, ac_gain = 0;
    for (int plane = 0; plane < 2; plane++) {
      dc_gain += ChooseDc(place, pair, plane, own, levels);
      ac_gain += ChooseAc(place, pair, plane, candidates[plane], own, levels.ac[plane]);
    }
    if (!own.chroma_dc && !own.chroma_ac) return 0;
    const float empty_bits = syntax_.ChromaPatternBits(place, 0);
    for (int plane = 0; plane < 2; plane++) {
      dc_gain -= syntax_.cabac.Bits(kChromaDc.coded + Syntax::DcNeighbours(place, own, plane), false);
    }
    for (int at = 0; own.chroma_ac && at < 8; at++) {
      ac_gain -= syntax_.cabac.Bits(kChromaAc.coded + Syntax::AcNeighbours(place, own, at), false);
    }
    const float gains[3] = {0, own.chroma_dc ? dc_gain + empty_bits - syntax_.ChromaPatternBits(place, 1) : 0,
                            own.chroma_ac ? dc_gain + ac_gain + empty_bits - syntax_.ChromaPatternBits(place, 2) : 0};
    own.chroma_pattern = std::max_element(gains, gains + 3) - gains;
    if (own.chroma_pattern < 2) own.chroma_ac = 0;
    if (own.chroma_pattern < 1) own.chroma_dc = 0;
    return gains[own.chroma_pattern];
  }

  void AddChroma(const Macroblock& own, const ChromaLevels& levels, Pair& samples) const {
    if (!own.chroma_pattern) return;
    Coefficients pair = {};
    for (int plane = 0; plane < 2; plane++) {
      if (own.chroma_ac) chroma_.Restore(levels.ac[plane], plane, pair);
      int dc[4];
      for (int at = 0; at < 4; at++) dc[at] = levels.dc_present[plane] >> at & 1 ? levels.dc[plane][at] : 0;
      Hadamard(dc);
      for (int at = 0; at < 4; at++) pair.At(plane, kDcPlaces[at]) = dc[at] * chroma_.DcStep() >> 1;
    }
    AddResidual<4>(pair, samples.samples);
  }

 private:
  static constexpr int kDcPlaces[4] = {0, 32, 4, 36};

  static float SquaredStep(const Quantiser<4>& quantiser) { return powf(quantiser.DcStep() / 16.0f, 2); }

  static void Hadamard(int* of) {
    const int a = of[0] + of[1], b = of[0] - of[1], c = of[2] + of[3], d = of[2] - of[3];
    of[0] = a + c, of[1] = b + d, of[2] = a - c, of[3] = b - d;
  }

  // Chooses the levels of a quarter's four blocks, and marks those that have any.
  float ChooseFour(const Place& place, Macroblock& own, int quarter, const Coefficients& pair, uint64_t candidates,
                   Levels& levels) {
    float gain = 0;
    levels.present = 0;
    for (int nth = 0; nth < 4; nth++) {
      const int x = BlockX(4 * quarter + nth), y = BlockY(4 * quarter + nth);
      const int neighbours = Syntax::CodedNeighbours(place, own, x, y);
      uint64_t present;
      gain += Choose4x4(pair, quarter % 2, nth, candidates, neighbours, levels.values + 16 * nth, present);
      gain -= syntax_.cabac.Bits(kLuma4x4.coded + neighbours, false);
      levels.present |= present << 16 * nth;
      own.coded |= (present != 0) << (4 * y + x);
    }
    return gain;
  }

  float ChooseDc(const Place& place, const Coefficients& pair, int plane, Macroblock& own, ChromaLevels& levels) {
    int dc[4], candidates = 0;
    for (int at = 0; at < 4; at++) dc[at] = pair.At(plane, kDcPlaces[at]);
    Hadamard(dc);
    const auto steps = [&, scale = 2.0f / chroma_.DcStep()](int at) { return dc[at] * scale; };
    for (int at = 0; at < 4; at++) candidates |= (fabsf(steps(at)) > 0.55f) << at;
    LevelCoder<kChromaDc>& coder = syntax_.chroma_dc;
    const float flag_bits = coder.FlagBits(Syntax::DcNeighbours(place, own, plane));
    float gain = 0;
    levels.dc_present[plane] =
        coder.Choose(candidates, steps, chroma_.seen, chroma_step_bits_, flag_bits, levels.dc[plane], gain);
    own.chroma_dc |= (levels.dc_present[plane] != 0) << plane;
    return gain;
  }

  float ChooseAc(const Place& place, const Coefficients& pair, int plane, uint64_t candidates, Macroblock& own,
                 Levels& levels) {
    // The first of each block is its DC.
    candidates &= 0xfffe'fffe'fffe'fffe;
    LevelCoder<kChromaAc>& coder = syntax_.chroma_ac;
    float gain = 0;
    levels.present = 0;
    for (int nth = 0; candidates && nth < 4; nth++) {
      const int first = 16 * nth + 1;
      const auto steps = [&](int at) { return chroma_.Steps(pair, plane, first + at); };
      const float flag_bits = coder.FlagBits(Syntax::AcNeighbours(place, own, 4 * plane + nth));
      const uint64_t present = coder.Choose(candidates >> first & 0x7fff, steps, chroma_.seen, chroma_step_bits_,
                                            flag_bits, levels.values + first, gain);
      levels.present |= present << first;
      own.chroma_ac |= (present != 0) << (4 * plane + nth);
    }
    return gain;
  }

  const Quantiser<4>& chroma_;
  Syntax& syntax_;
  // The bits that an error of one step is worth.
  const float step_bits_, chroma_step_bits_;
};

}  // namespace panorelay
