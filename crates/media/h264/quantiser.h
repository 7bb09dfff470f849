// The steps of one quantiser, and the order in which coefficients are coded (H.264, 8.5.6 to 8.5.13).
#pragma once

#include <vector>

#include "levels.h"
#include "transform.h"

namespace panorelay {

template <int kSide>
class Quantiser {
 public:
  static const Quantiser& Of(int qp, bool is_as_drawn) {
    static const std::vector<Quantiser> all = [] {
      std::vector<Quantiser> all;
      for (int nth = 0; nth < 2 * 52; nth++) all.push_back(Quantiser(nth / 2, nth % 2));
      return all;
    }();
    return all[2 * qp + is_as_drawn];
  }

  // How much of each coefficient's squared error a viewer sees, in the order of coding.
  float seen[64];

  // For each block of a pair, a bit for each coefficient that is large enough to be worth a level, in the order of
  // coding.
  void FindLarge(const Coefficients& pair, uint64_t large[2]) const {
    const auto is_large = [&](int row) {
      return _mm256_cmpgt_epi16(_mm256_abs_epi16(__m256i(pair.rows[row])), LoadTwice(thresholds_ + 8 * row));
    };
    // Byte N of a lane gets a bit for each pair of rows, for the places N, N + 16, and so on.
    __m256i bits = {};
#pragma GCC unroll 4
    for (int row = 0; row < 8; row += 2) {
      bits |= _mm256_packs_epi16(is_large(row), is_large(row + 1)) & _mm256_set1_epi8(1 << row / 2);
    }
    large[0] = large[1] = 0;
#pragma GCC unroll 4
    for (int first = 0; first < 64; first += 16) {
      const __m256i wanted = LoadTwice(place_bits_ + first),
                    bytes = _mm256_shuffle_epi8(bits, LoadTwice(places_ + first));
      const uint64_t found = uint32_t(_mm256_movemask_epi8(_mm256_cmpeq_epi8(bytes & wanted, wanted)));
      large[0] |= (found & 0xffff) << first;
      large[1] |= found >> 16 << first;
    }
  }

  // The coefficient that is coded `nth`, in steps.
  float Steps(const Coefficients& pair, int block, int nth) const {
    return pair.At(block, places_[nth]) * scales_[nth];
  }

  // Sets the coefficients that a decoder gets from the levels.
  void Restore(const Levels& levels, int block, Coefficients& pair) const {
    for (uint64_t rest = levels.present; rest; rest &= rest - 1) {
      const int nth = __builtin_ctzll(rest);
      pair.At(block, places_[nth]) = (levels.values[nth] * quadruple_steps_[nth] + 2) >> 2;
    }
  }

  int DcStep() const { return quadruple_steps_[0] / 4; }

 private:
  Quantiser(int qp, bool is_as_drawn) {
    // A coefficient must exceed half a step by this much to pay for its sign and place, which grow dearer by diagonal.
    const float kLeastSteps = 0.08, kDiagonalSteps = 0.015 * 8 / kSide;
    int nth = 0;
    for (int block = 0; block < 64 / (kSide * kSide); block++) {
      for (int diagonal = 0; diagonal < 2 * kSide - 1; diagonal++) {
        for (int along = 0; along <= diagonal; along++) {
          const int down = diagonal % 2 ? along : diagonal - along, across = diagonal - down;
          if (across >= kSide || down >= kSide) continue;
          const int place = 8 * (across + block % 2 * 4) + down + block / 2 * 4;
          places_[nth] = place;
          place_bits_[nth] = 1 << place / 16;
          quadruple_steps_[nth] = QuadrupleStep(qp % 6, across, down) << qp / 6;
          scales_[nth] = 256 / (Gain(across) * Gain(down) * quadruple_steps_[nth]);
          seen[nth] = is_as_drawn ? Seen(across) * Seen(down) : 1;
          thresholds_[place] = (0.5f + (kLeastSteps + kDiagonalSteps * diagonal) / seen[nth]) / scales_[nth];
          nth++;
        }
      }
    }
  }

  // A player reads a picture between its samples, with bilinear interpolation. This is the share of a frequency's power
  // that is left, as a mean over the places in between.
  static float Seen(int frequency) { return (2 + cosf(float(M_PI) * frequency / kSide)) / 3; }

  // By how much the forward and inverse transforms together multiply a frequency.
  static float Gain(int frequency) {
    if (kSide == 4) return frequency % 2 ? 5 : 4;
    return frequency % 2 ? 289 / 32.0f : frequency % 4 ? 5 : 8;
  }

  // Equations 8-315 and 8-318.
  static int QuadrupleStep(int qp, int across, int down) {
    static constexpr int k4x4[6][3] = {{10, 13, 16}, {11, 14, 18}, {13, 16, 20},
                                       {14, 18, 23}, {16, 20, 25}, {18, 23, 29}};
    static constexpr int k8x8[6][6] = {{20, 18, 32, 19, 25, 24}, {22, 19, 35, 21, 28, 26}, {26, 23, 42, 24, 33, 31},
                                       {28, 25, 45, 26, 35, 33}, {32, 28, 51, 30, 40, 38}, {36, 32, 58, 34, 46, 43}};
    static constexpr int kColumns[4][4] = {{0, 3, 4, 3}, {3, 1, 5, 1}, {4, 5, 2, 5}, {3, 1, 5, 1}};
    return kSide == 4 ? 4 * k4x4[qp][across % 2 + down % 2] : k8x8[qp][kColumns[across % 4][down % 4]];
  }

  // By place.
  int16_t thresholds_[64];
  // In the order of coding.
  uint8_t places_[64], place_bits_[64];
  int quadruple_steps_[64];
  float scales_[64];
};

}  // namespace panorelay
