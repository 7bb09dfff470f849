// A block's gradients. They tell from a prediction's error how far that should be shifted (Lucas and Kanade, 1981),
// so one or two predictions replace a search of the fractional positions.
#pragma once

#include "macroblock.h"

namespace panorelay {

// For each quarter, the sums of a prediction's error times the gradients.
struct Slopes {
  Quarters across, down;
};

// For each quarter, a shift in quarter samples, and the squared error that its partition is expected to save by that.
struct Steps {
  Quarters right, down, gain;

  // Any number gives a vector, even what a division by zero leaves.
  Vector Of(int quarter) const {
    return {_mm_cvtss_si32(_mm_set_ss(right[quarter])), _mm_cvtss_si32(_mm_set_ss(down[quarter]))};
  }
};

// Gives each quarter the sum over its partition.
inline Quarters Pooled(Quarters of, int shape) {
  if (shape < 2) of += _mm_permute_ps(of, 0xb1);
  if (shape % 2 == 0) of += _mm_permute_ps(of, 0x4e);
  return of;
}

class Gradients {
 public:
  void Measure(const Luma& block) {
    const __m128i left = _mm_setr_epi8(0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14);
    const __m128i right = _mm_setr_epi8(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 15);
    const __m256i neighbours = _mm256_setr_m128i(_mm_unpacklo_epi8(right, left), _mm_unpackhi_epi8(right, left));
    __m256i sums[3][2] = {};
#pragma GCC unroll 16
    for (int row = 0; row < 16; row++) {
      const uint8_t* samples = block.samples + 16 * row;
      const __m256i pairs = _mm256_shuffle_epi8(LoadTwice(samples), neighbours);
      const __m256i across = across_[row] = _mm256_maddubs_epi16(pairs, _mm256_set1_epi16(int16_t(0xff01)));
      const __m256i down = down_[row] =
          _mm256_sub_epi16(Widened(samples + 16 * (row < 15)), Widened(samples - 16 * (row > 0)));
      sums[0][row / 8] = AddProducts(sums[0][row / 8], across, across);
      sums[1][row / 8] = AddProducts(sums[1][row / 8], down, down);
      sums[2][row / 8] = AddProducts(sums[2][row / 8], across, down);
    }
    across_energy_ = SumsOfLanes(sums[0][0], sums[0][1]);
    down_energy_ = SumsOfLanes(sums[1][0], sums[1][1]);
    shared_energy_ = SumsOfLanes(sums[2][0], sums[2][1]);
  }

  // The energy along each quarter's smoother axis, of which intra prediction leaves a multiple.
  float LeastEnergy() const { return Sum(_mm_min_ps(across_energy_, down_energy_)); }

  __attribute__((noinline)) Slopes SlopesOf(const Luma& block, const Luma& prediction) const {
    __m256i sums[2][2] = {};
#pragma GCC unroll 16
    for (int row = 0; row < 16; row++) {
      const __m256i error = _mm256_sub_epi16(Widened(block.samples + 16 * row), Widened(prediction.samples + 16 * row));
      sums[0][row / 8] = AddProducts(sums[0][row / 8], error, across_[row]);
      sums[1][row / 8] = AddProducts(sums[1][row / 8], error, down_[row]);
    }
    return {SumsOfLanes(sums[0][0], sums[0][1]), SumsOfLanes(sums[1][0], sums[1][1])};
  }

  // A shift counts as an error of `damping` times its square, so that it stays short along an edge.
  Steps Solve(const Slopes& slopes, int shape, float damping) const {
    // The differences span eight quarter samples.
    const float unit = 1.0f / 8, squared = unit * unit;
    const Quarters x = Pooled(slopes.across, shape) * unit, y = Pooled(slopes.down, shape) * unit;
    const Quarters xx = Pooled(across_energy_, shape) * squared + damping;
    const Quarters yy = Pooled(down_energy_, shape) * squared + damping, xy = Pooled(shared_energy_, shape) * squared;
    const Quarters inverse = _mm_rcp_ps(xx * yy - xy * xy);
    const Quarters right = _mm_round_ps((yy * x - xy * y) * inverse, _MM_FROUND_NINT);
    const Quarters down = _mm_round_ps((xx * y - xy * x) * inverse, _MM_FROUND_NINT);
    return {right, down, right * (2 * x - right * xx - 2 * down * xy) + down * (2 * y - down * yy)};
  }

 private:
  __m256i across_[16], down_[16];
  Quarters across_energy_, down_energy_, shared_energy_;
};

}  // namespace panorelay
