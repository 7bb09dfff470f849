// The levels of one block of coefficients: which are worth their bits, and how they are written (H.264, 9.3.2.3).
#pragma once

#include "cabac.h"

namespace panorelay {

// The quantised coefficients of 8x8 samples, in the order of coding. Four 4x4 blocks follow one another.
struct Levels {
  // A bit for each level that is not zero. The others are undefined.
  uint64_t present;
  int16_t values[64];
};

// A kind of block: how many coefficients it has, and where its contexts begin.
struct Category {
  int size, coded, significant, last, level;
};
inline constexpr Category kLuma4x4{16, 93, 134, 195, 247}, kLuma8x8{64, 0, 402, 417, 426};
inline constexpr Category kChromaDc{4, 97, 149, 210, 257}, kChromaAc{15, 101, 152, 213, 266};

template <const Category& kCategory>
class LevelCoder {
 public:
  explicit LevelCoder(Cabac& cabac) : cabac_(cabac) {}

  // What it costs more to say that a block has levels than that it has none.
  float FlagBits(int neighbours) const {
    return cabac_.Bits(kCategory.coded + neighbours, true) - cabac_.Bits(kCategory.coded + neighbours, false);
  }

  // Chooses the levels that save most error for their bits. `steps(at)` is a coefficient in steps of the quantiser,
  // and only the `candidates` may get a level. An error of one step is worth `step_bits`, and having any level costs
  // `flag_bits`. Only the share `seen[at]` of an error counts. Returns the places of the levels, and adds the bits that
  // they gain to `gain_bits`.
  template <typename Steps>
  uint64_t Choose(uint64_t candidates, Steps steps, const float* seen, float step_bits, float flag_bits,
                  int16_t* values, float& gain_bits) {
    if (!candidates) return 0;
    if (blocks_until_pricing_ <= 0) Price();
    // Going backwards, as levels are coded: the gain of the best choice that has a last level so far, and its state.
    float gain = -INFINITY;
    uint64_t chosen = 0;
    int state = 0;
    while (candidates) {
      const int at = 63 - __builtin_clzll(candidates);
      const uint64_t bit = uint64_t(1) << at;
      candidates ^= bit;
      const float exact = steps(at), size = fabsf(exact);
      // The next lower level takes about two bits less, which moves the point of rounding.
      const int level = std::max(int(size + 0.5f - 0.08f / seen[at]), 1);
      values[at] = exact < 0 ? -level : level;
      const float worth = seen[at] * step_bits * level * (2 * size - level) - place_bits_[at];
      const float as_last = worth - LevelBits(0, level) - end_bits_[at], as_more = worth - LevelBits(state, level);
      const bool is_last = as_last > gain + std::max(as_more, 0.0f), is_kept = is_last | (as_more > 0);
      gain = std::max(as_last, gain + std::max(as_more, 0.0f));
      chosen = (chosen & -uint64_t(!is_last)) | (bit & -uint64_t(is_kept));
      state = is_kept ? kNextState[level > 1][state & -int(!is_last)] : state;
    }
    if (gain <= flag_bits) return 0;
    gain_bits += gain - flag_bits;
    return chosen;
  }

  // Writes whether a block has levels, and then those.
  void Write(int neighbours, uint64_t present, const int16_t* values) {
    cabac_.Put(kCategory.coded + neighbours, present);
    if (present) Write(present, values);
  }

  void Write(uint64_t present, const int16_t* values) {
    blocks_until_pricing_--;
    const int last = 63 - __builtin_clzll(present);
    int at = 0;
    for (uint64_t rest = present; rest; rest &= rest - 1, at++) {
      for (const int next = __builtin_ctzll(rest); at < next; at++) cabac_.Put(SignificanceContext(at), false);
      if (at == kCategory.size - 1) break;
      cabac_.Put(SignificanceContext(at), true);
      cabac_.Put(LastContext(at), at == last);
    }
    for (int state = 0; present; present ^= uint64_t(1) << at) {
      at = 63 - __builtin_clzll(present);
      const int level = abs(values[at]);
      cabac_.Put(AboveOneContext(state), level > 1);
      if (level > 1) {
        for (int nth = 2; nth < std::min(level, 15); nth++) cabac_.Put(LargerContext(state), true);
        level < 15 ? cabac_.Put(LargerContext(state), false) : cabac_.PutExpGolomb(level - 15, 0);
      }
      cabac_.PutBypass(values[at] < 0);
      state = kNextState[level > 1][state];
    }
  }

 private:
  // A state below 4 counts the levels of 1 so far. From 4 on it counts the larger ones.
  static constexpr uint8_t kNextState[2][8] = {{1, 2, 3, 3, 4, 5, 6, 7}, {4, 4, 4, 4, 5, 6, 7, 7}};

  static int AboveOneContext(int state) { return kCategory.level + (state < 4 ? state + 1 : 0); }
  static int LargerContext(int state) { return kCategory.level + Clamped(state + 2, 5, kCategory.size == 4 ? 8 : 9); }

  // Table 9-43.
  static int SignificanceContext(int at) {
    static constexpr uint8_t k8x8[63] = {0,  1,  2, 3, 4, 5,  5,  4,  4,  3, 3, 4,  4,  4,  5,  5,  4,  4,  4,  4,  3,
                                         3,  6,  7, 7, 7, 8,  9,  10, 9,  8, 7, 7,  6,  11, 12, 13, 11, 6,  7,  8,  9,
                                         14, 10, 9, 8, 6, 11, 12, 13, 11, 6, 9, 14, 10, 9,  11, 12, 13, 11, 14, 10, 12};
    return kCategory.significant + (kCategory.size == 64 ? k8x8[at] : at);
  }

  static int LastContext(int at) {
    static constexpr uint8_t k8x8[16] = {1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 4, 4, 5, 6, 7, 8};
    return kCategory.last + (kCategory.size == 64 ? k8x8[at / 4] - !at : at);
  }

  float LevelBits(int state, int level) const { return level_bits_[state][level > 1]; }

  // Takes the prices from the contexts, which change little from one block to the next.
  __attribute__((noinline)) void Price() {
    blocks_until_pricing_ = 24;
    float zeros = 0;
    for (int at = 0; at < kCategory.size - 1; at++) {
      const float zero = cabac_.Bits(SignificanceContext(at), false), more = cabac_.Bits(LastContext(at), false);
      zeros += zero;
      place_bits_[at] = cabac_.Bits(SignificanceContext(at), true) - zero + more;
      end_bits_[at] = zeros + cabac_.Bits(LastContext(at), true) - more;
    }
    place_bits_[kCategory.size - 1] = 0;
    end_bits_[kCategory.size - 1] = zeros;
    for (int state = 0; state < 8; state++) {
      level_bits_[state][0] = 1 + cabac_.Bits(AboveOneContext(state), false);
      level_bits_[state][1] = 1 + cabac_.Bits(AboveOneContext(state), true) + cabac_.Bits(LargerContext(state), false);
    }
  }

  Cabac& cabac_;
  int blocks_until_pricing_ = 0;
  // What a level at each place costs more than a zero, and what the block costs besides if that is its last.
  float place_bits_[kCategory.size], end_bits_[kCategory.size];
  // In each state, with the sign: a level of 1, and one of 2. A larger one is kept whatever it costs.
  float level_bits_[8][2];
};

}  // namespace panorelay
