// A block's gradients. They tell from a prediction's error how far that should be shifted (Lucas and Kanade, 1981),
// so one or two predictions replace a search of the fractional positions.
#pragma once

#include "blocks.h"

namespace panorelay {

// A shift in quarter samples, and the squared error that it is expected to save.
struct Step {
  int right, down;
  float gain;
};

class Gradients {
 public:
  void Measure(const Luma& block) {
    const __m128i left = _mm_setr_epi8(0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14);
    const __m128i right = _mm_setr_epi8(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 15);
    const __m256i neighbours = _mm256_setr_m128i(_mm_unpacklo_epi8(right, left), _mm_unpackhi_epi8(right, left));
    __m256i sums[3] = {};
#pragma GCC unroll 16
    for (int row = 0; row < 16; row++) {
      const uint8_t* samples = block.samples + 16 * row;
      const __m256i pairs = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(Load128(samples)), neighbours);
      const __m256i across = across_[row] = _mm256_maddubs_epi16(pairs, _mm256_set1_epi16(int16_t(0xff01)));
      const __m256i down = down_[row] =
          _mm256_sub_epi16(Widened(samples + 16 * (row < 15)), Widened(samples - 16 * (row > 0)));
      sums[0] = AddProducts(sums[0], across, across);
      sums[1] = AddProducts(sums[1], down, down);
      sums[2] = AddProducts(sums[2], across, down);
    }
    across_energy_ = SumOfLanes(sums[0]);
    down_energy_ = SumOfLanes(sums[1]);
    shared_energy_ = SumOfLanes(sums[2]);
  }

  // The energy along the smoother axis, of which intra prediction leaves a multiple.
  float LeastEnergy() const { return across_energy_ < down_energy_ ? across_energy_ : down_energy_; }

  // A shift counts as an error of `damping` times its square, so that it stays short along an edge.
  __attribute__((noinline)) Step Solve(const Luma& block, const Luma& prediction, float damping) const {
    __m256i sums[2] = {};
#pragma GCC unroll 16
    for (int row = 0; row < 16; row++) {
      const __m256i error = _mm256_sub_epi16(Widened(block.samples + 16 * row), Widened(prediction.samples + 16 * row));
      sums[0] = AddProducts(sums[0], error, across_[row]);
      sums[1] = AddProducts(sums[1], error, down_[row]);
    }
    // The differences span eight quarter samples.
    const float unit = 1.0f / 8;
    const float x = SumOfLanes(sums[0]) * unit, y = SumOfLanes(sums[1]) * unit, xy = shared_energy_ * unit * unit;
    const float xx = across_energy_ * unit * unit + damping, yy = down_energy_ * unit * unit + damping;
    const float inverse = 1 / (xx * yy - xy * xy);
    const int right = Rounded((yy * x - xy * y) * inverse);
    const int down = Rounded((xx * y - xy * x) * inverse);
    return {right, down, right * (2 * x - right * xx - 2 * down * xy) + down * (2 * y - down * yy)};
  }

 private:
  // Any number gives one of 16 bits, even what a division by zero leaves.
  static int16_t Rounded(float value) { return _mm_cvtss_si32(_mm_set_ss(value)); }

  __m256i across_[16], down_[16];
  float across_energy_, down_energy_, shared_energy_;
};

}  // namespace panorelay
