// Arithmetic on the samples of one macroblock, in AVX2.
#pragma once

#include <immintrin.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstring>

namespace panorelay {

// A macroblock's luma, without gaps between its rows.
struct alignas(32) Luma {
  uint8_t samples[16 * 16];
};

// Two blocks of 8x8 samples, side by side. A macroblock's chroma is one, with blue on the left.
struct alignas(32) Pair {
  uint8_t samples[16 * 8];
};

// A number for each quarter of a macroblock, in the order of reading.
using Quarters = __m128;

inline float Sum(Quarters of) { return (of[0] + of[1]) + (of[2] + of[3]); }
inline int Clamped(int value, int least, int most) { return std::min(std::max(value, least), most); }

inline __m128i Load64(const void* from) { return _mm_loadl_epi64(static_cast<const __m128i*>(from)); }
inline __m128i Load128(const void* from) { return _mm_loadu_si128(static_cast<const __m128i*>(from)); }
inline __m256i Load256(const void* from) { return _mm256_loadu_si256(static_cast<const __m256i*>(from)); }
inline __m256i LoadTwice(const void* from) { return _mm256_broadcastsi128_si256(Load128(from)); }
inline void Store128(void* to, __m128i value) { _mm_storeu_si128(static_cast<__m128i*>(to), value); }
inline void Store256(void* to, __m256i value) { _mm256_storeu_si256(static_cast<__m256i*>(to), value); }
inline __m256i Widened(const uint8_t* row) { return _mm256_cvtepu8_epi16(Load128(row)); }

template <int kSide>
inline void CopyBlock(uint8_t* to, ptrdiff_t to_stride, const uint8_t* from, ptrdiff_t from_stride) {
#pragma GCC unroll 16
  for (int row = 0; row < kSide; row++) memcpy(to + row * to_stride, from + row * from_stride, kSide);
}

// Rows are stored two at a time, as they are loaded, since a load that spans several stores has to wait.
inline void Gather(const uint8_t* from, ptrdiff_t stride, Luma& to) {
#pragma GCC unroll 8
  for (int row = 0; row < 16; row += 2) {
    const __m256i rows = _mm256_setr_m128i(Load128(from + row * stride), Load128(from + (row + 1) * stride));
    Store256(to.samples + 16 * row, rows);
  }
}

inline void Gather(const uint8_t* left, const uint8_t* right, ptrdiff_t stride, Pair& to) {
  const auto joined = [&](int row) {
    return _mm_unpacklo_epi64(Load64(left + row * stride), Load64(right + row * stride));
  };
#pragma GCC unroll 4
  for (int row = 0; row < 8; row += 2) Store256(to.samples + 16 * row, _mm256_setr_m128i(joined(row), joined(row + 1)));
}

inline __m256i AddProducts(__m256i sum, __m256i one, __m256i other) {
  return _mm256_add_epi32(sum, _mm256_madd_epi16(one, other));
}

// The sums of the left and right lanes of a macroblock's upper and lower halves.
inline Quarters SumsOfLanes(__m256i upper, __m256i lower) {
  const __m256i pairs = _mm256_hadd_epi32(upper, lower);
  const __m128i sums = _mm_hadd_epi32(_mm256_castsi256_si128(pairs), _mm256_extracti128_si256(pairs, 1));
  return _mm_cvtepi32_ps(_mm_shuffle_epi32(sums, 0xd8));
}

// The squared errors in each block of 8x8, of so many rows of 16 samples.
template <int kRows>
inline Quarters SquaredErrors(const uint8_t* one, const uint8_t* other) {
  const __m256i subtract = _mm256_set1_epi16(int16_t(0xff01));
  __m256i sums[4] = {};
#pragma GCC unroll 8
  for (int row = 0; row < kRows; row += 2) {
    const __m256i a = Load256(one + 16 * row), b = Load256(other + 16 * row);
    const __m256i left = _mm256_maddubs_epi16(_mm256_unpacklo_epi8(a, b), subtract);
    const __m256i right = _mm256_maddubs_epi16(_mm256_unpackhi_epi8(a, b), subtract);
    sums[row / 8 * 2] = AddProducts(sums[row / 8 * 2], left, left);
    sums[row / 8 * 2 + 1] = AddProducts(sums[row / 8 * 2 + 1], right, right);
  }
  const __m256i all = _mm256_hadd_epi32(_mm256_hadd_epi32(sums[0], sums[1]), _mm256_hadd_epi32(sums[2], sums[3]));
  return _mm_cvtepi32_ps(_mm_add_epi32(_mm256_castsi256_si128(all), _mm256_extracti128_si256(all, 1)));
}

inline Quarters SquaredErrors(const Luma& a, const Luma& b) { return SquaredErrors<16>(a.samples, b.samples); }
inline Quarters SquaredErrors(const Pair& a, const Pair& b) { return SquaredErrors<8>(a.samples, b.samples); }

// The sum of absolute differences in every other row.
inline int SampledSad(const Luma& block, const uint8_t* other, ptrdiff_t stride) {
  __m256i sums = {};
#pragma GCC unroll 4
  for (int row = 0; row < 16; row += 4) {
    const __m256i own = _mm256_setr_m128i(Load128(block.samples + 16 * row), Load128(block.samples + 16 * row + 32));
    const __m256i others = _mm256_setr_m128i(Load128(other + row * stride), Load128(other + (row + 2) * stride));
    sums = _mm256_add_epi32(sums, _mm256_sad_epu8(own, others));
  }
  const __m128i sum = _mm_add_epi32(_mm256_castsi256_si128(sums), _mm256_extracti128_si256(sums, 1));
  return _mm_cvtsi128_si32(sum) + _mm_extract_epi32(sum, 2);
}

// Both planes of chroma, at so many eighths of a sample to the right and down (H.264, 8.4.2.2.2).
inline void InterpolateChroma(const uint8_t* blue, const uint8_t* red, ptrdiff_t stride, int right, int down,
                              Pair& to) {
  const __m256i pairs = _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 8));
  const int across = right << 8 | (8 - right);
  const __m256i upper = _mm256_set1_epi16(across * (8 - down)), lower = _mm256_set1_epi16(across * down);
  __m256i rows[9];
#pragma GCC unroll 9
  for (int row = 0; row < 9; row++) {
    rows[row] =
        _mm256_shuffle_epi8(_mm256_setr_m128i(Load128(blue + row * stride), Load128(red + row * stride)), pairs);
    if (row == 0) continue;
    const __m256i sum =
        _mm256_add_epi16(_mm256_maddubs_epi16(rows[row - 1], upper), _mm256_maddubs_epi16(rows[row], lower));
    rows[row - 1] = _mm256_mulhrs_epi16(sum, _mm256_set1_epi16(1 << 9));
  }
#pragma GCC unroll 4
  for (int row = 0; row < 8; row += 2) {
    Store256(to.samples + 16 * row, _mm256_permute4x64_epi64(_mm256_packus_epi16(rows[row], rows[row + 1]), 0xd8));
  }
}

}  // namespace panorelay
