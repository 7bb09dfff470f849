// Quantises 4x4 blocks of luma, and drops those that save less error than their bits cost.
#pragma once

#include "blocks.h"

namespace panorelay {

struct QuantisedBlock {
  // How many of its levels are not zero.
  int count;
  // The error that it saves less its own size, both in bits. It is never negative.
  float gain_bits;
};

class Quantiser {
 public:
  explicit Quantiser(int qp)
      : factors_(_mm256_broadcastsi128_si256(Load128(g_kiQuantMF[qp]))),
        steps_(_mm256_broadcastsi128_si256(Load128(g_kuiDequantCoeff[qp]))) {
    const float kRoundingSteps = 0.27;
    int16_t rounding[16];
    for (int at = 0; at < 16; at++) rounding[at] = lroundf(kRoundingSteps * 65536 / g_kiQuantMF[qp][at % 8]);
    rounding_ = Load256(rounding);
    const __m256i twice = _mm256_adds_epu16(factors_, factors_);
    fourfold_factors_ = _mm256_adds_epu16(twice, twice);
  }

  // Gives a block's levels in the order of coding, and replaces its coefficients with those that a decoder gets.
  QuantisedBlock Quantise(int16_t* coefficients, int16_t* scanned_levels) const {
    // About what CABAC takes for a block, for each level, and for each place before the last level.
    const float kBlockBits = 1.5, kLevelBits = 4, kPlaceBits = 0.4;
    const __m256i exact = Load256(coefficients), sizes = _mm256_abs_epi16(exact);
    const __m256i magnitudes = _mm256_mulhi_epu16(_mm256_add_epi16(sizes, rounding_), factors_);
    const __m256i levels = _mm256_sign_epi16(magnitudes, exact), scanned = Zigzag(levels);
    const uint32_t nonzero = ~_mm256_movemask_epi8(_mm256_cmpeq_epi16(scanned, _mm256_setzero_si256()));
    const int count = __builtin_popcount(nonzero) / 2, last = (31 - __builtin_clz(nonzero | 1)) / 2;
    const float gain_bits = SavedBits(sizes, magnitudes) - (kBlockBits + kLevelBits * count + kPlaceBits * last);
    const int kept = -(gain_bits > 0);
    Store256(scanned_levels, scanned);
    Store256(coefficients, _mm256_and_si256(_mm256_mullo_epi16(levels, steps_), _mm256_set1_epi32(kept)));
    return {count & kept, std::max(gain_bits, 0.0f)};
  }

 private:
  // A level L saves 2xL - L^2 squared steps on a coefficient of x steps, and a bit is worth an eighth of one.
  int SavedBits(__m256i sizes, __m256i magnitudes) const {
    const __m256i sixteenths = _mm256_mulhi_epu16(_mm256_slli_epi16(sizes, 2), fourfold_factors_);
    // Larger ones always pay for their block, and would overflow.
    const __m256i exact = _mm256_min_epu16(sixteenths, _mm256_set1_epi16(255));
    const __m256i levels = _mm256_min_epu16(magnitudes, _mm256_set1_epi16(8));
    return SumOfLanes(_mm256_madd_epi16(levels, _mm256_sub_epi16(exact, _mm256_slli_epi16(levels, 3))));
  }

  // H.264, table 8-13. Two of the levels change their half of the vector.
  static __m256i Zigzag(__m256i levels) {
    const __m256i places = _mm256_setr_epi16(0, 1, 4, 8, 5, 2, 3, 6, 9, 12, 13, 10, 7, 11, 14, 15);
    const __m256i crosses = _mm256_setr_epi16(0, 0, 0, -1, 0, 0, 0, 0, 0, 0, 0, 0, -1, 0, 0, 0);
    const __m256i bytes =
        _mm256_add_epi16(_mm256_mullo_epi16(places, _mm256_set1_epi16(0x202)), _mm256_set1_epi16(0x100));
    const __m256i swapped = _mm256_permute2x128_si256(levels, levels, 1);
    return _mm256_blendv_epi8(_mm256_shuffle_epi8(levels, bytes), _mm256_shuffle_epi8(swapped, bytes), crosses);
  }

  __m256i factors_, steps_, fourfold_factors_, rounding_;
};

}  // namespace panorelay
