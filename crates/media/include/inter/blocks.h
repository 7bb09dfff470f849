// Arithmetic on the samples of one macroblock, in AVX2.
#pragma once

namespace panorelay {

// The planes of a macroblock, each without gaps between its rows.
struct alignas(32) Luma {
  uint8_t samples[16 * 16];
};
struct alignas(32) Chroma {
  uint8_t samples[2][8 * 8];
};

// A number for each quarter of a macroblock, in the order of reading.
struct Quarters {
  __m128 of;
  float Sum() const { return (of[0] + of[1]) + (of[2] + of[3]); }
};

inline __m128i Load128(const void* from) { return _mm_loadu_si128(static_cast<const __m128i*>(from)); }
inline __m256i Load256(const void* from) { return _mm256_loadu_si256(static_cast<const __m256i*>(from)); }
inline void Store256(void* to, __m256i value) { _mm256_storeu_si256(static_cast<__m256i*>(to), value); }
inline __m256i Widened(const uint8_t* row) { return _mm256_cvtepu8_epi16(Load128(row)); }

template <int kSide>
inline void CopyBlock(uint8_t* to, ptrdiff_t to_stride, const uint8_t* from, ptrdiff_t from_stride) {
#pragma GCC unroll 16
  for (int row = 0; row < kSide; row++) memcpy(to + row * to_stride, from + row * from_stride, kSide);
}

inline int SumOfLanes(__m256i lanes) {
  __m128i sum = _mm_add_epi32(_mm256_castsi256_si128(lanes), _mm256_extracti128_si256(lanes, 1));
  sum = _mm_add_epi32(sum, _mm_unpackhi_epi64(sum, sum));
  return _mm_cvtsi128_si32(_mm_add_epi32(sum, _mm_srli_epi64(sum, 32)));
}

inline __m256i AddProducts(__m256i sum, __m256i one, __m256i other) {
  return _mm256_add_epi32(sum, _mm256_madd_epi16(one, other));
}

// Adds the squared differences of 32 samples: those of the first 8 of each 16 to `left`, and the rest to `right`.
inline void AddSquaredErrors(const uint8_t* one, const uint8_t* other, __m256i& left, __m256i& right) {
  const __m256i a = Load256(one), b = Load256(other), subtract = _mm256_set1_epi16(int16_t(0xff01));
  const __m256i low = _mm256_maddubs_epi16(_mm256_unpacklo_epi8(a, b), subtract);
  const __m256i high = _mm256_maddubs_epi16(_mm256_unpackhi_epi8(a, b), subtract);
  left = AddProducts(left, low, low);
  right = AddProducts(right, high, high);
}

inline Quarters SquaredErrors(const Luma& one, const Luma& other) {
  __m256i sums[4] = {};
#pragma GCC unroll 8
  for (int at = 0; at < 256; at += 32) {
    AddSquaredErrors(one.samples + at, other.samples + at, sums[at / 128 * 2], sums[at / 128 * 2 + 1]);
  }
  const __m256i all = _mm256_hadd_epi32(_mm256_hadd_epi32(sums[0], sums[1]), _mm256_hadd_epi32(sums[2], sums[3]));
  return {_mm_cvtepi32_ps(_mm_add_epi32(_mm256_castsi256_si128(all), _mm256_extracti128_si256(all, 1)))};
}

inline int SquaredError(const Chroma& one, const Chroma& other, int plane) {
  __m256i sum = _mm256_setzero_si256();
  AddSquaredErrors(one.samples[plane], other.samples[plane], sum, sum);
  AddSquaredErrors(one.samples[plane] + 32, other.samples[plane] + 32, sum, sum);
  return SumOfLanes(sum);
}

// The sum of absolute differences in every other row.
inline int SampledSad(const Luma& block, const uint8_t* other, ptrdiff_t stride) {
  __m128i sum = _mm_setzero_si128();
#pragma GCC unroll 8
  for (int row = 0; row < 16; row += 2) {
    sum = _mm_add_epi32(sum, _mm_sad_epu8(Load128(block.samples + 16 * row), Load128(other + row * stride)));
  }
  return _mm_cvtsi128_si32(sum) + _mm_extract_epi32(sum, 2);
}

// Both planes of chroma, at so many eighths of a sample to the right and down (H.264, 8.4.2.2.2).
inline void PredictChroma(const uint8_t* blue, const uint8_t* red, ptrdiff_t stride, int right, int down, Chroma& to) {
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
#pragma GCC unroll 2
  for (int row = 0; row < 8; row += 4) {
    const __m256i one = _mm256_packus_epi16(rows[row], rows[row + 1]),
                  two = _mm256_packus_epi16(rows[row + 2], rows[row + 3]);
    Store256(to.samples[0] + 8 * row, _mm256_permute2x128_si256(one, two, 0x20));
    Store256(to.samples[1] + 8 * row, _mm256_permute2x128_si256(one, two, 0x31));
  }
}

}  // namespace panorelay
