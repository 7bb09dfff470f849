// H.264's transforms (8.5.12 and 8.5.13), on two blocks of 8x8 samples at a time.
#pragma once

#include "blocks.h"

namespace panorelay {

typedef int16_t Row __attribute__((vector_size(32), may_alias));

// The coefficients of a pair of blocks. A row has one horizontal frequency, and each block has half of it.
// With the 4x4 transform each quarter of a block lies where the transposition puts it.
struct Coefficients {
  Row rows[8];

  // The place of a coefficient is 8 times its row plus its column.
  int16_t& At(int block, int place) { return reinterpret_cast<int16_t*>(rows)[place + (place & 56) + 8 * block]; }
  int16_t At(int block, int place) const { return const_cast<Coefficients*>(this)->At(block, place); }
};

__attribute__((always_inline)) inline void Transpose(Row* rows) {
  __m256i a[8], b[8];
#pragma GCC unroll 4
  for (int at = 0; at < 8; at += 2) {
    a[at] = _mm256_unpacklo_epi16(__m256i(rows[at]), __m256i(rows[at + 1]));
    a[at + 1] = _mm256_unpackhi_epi16(__m256i(rows[at]), __m256i(rows[at + 1]));
  }
#pragma GCC unroll 4
  for (int at = 0; at < 8; at += 2) {
    const int from = (at & 4) + (at & 2) / 2;
    b[at] = _mm256_unpacklo_epi32(a[from], a[from + 2]);
    b[at + 1] = _mm256_unpackhi_epi32(a[from], a[from + 2]);
  }
#pragma GCC unroll 4
  for (int at = 0; at < 4; at++) {
    rows[2 * at] = Row(_mm256_unpacklo_epi64(b[at], b[at + 4]));
    rows[2 * at + 1] = Row(_mm256_unpackhi_epi64(b[at], b[at + 4]));
  }
}

template <int kSide>
__attribute__((always_inline)) inline void ForwardColumns(Row* r) {
  if (kSide == 4) {
#pragma GCC unroll 2
    for (int nth = 0; nth < 2; nth++, r += 4) {
      const Row s0 = r[0] + r[3], s1 = r[1] + r[2], d0 = r[0] - r[3], d1 = r[1] - r[2];
      r[0] = s0 + s1, r[1] = d0 + d0 + d1, r[2] = s0 - s1, r[3] = d0 - d1 - d1;
    }
    return;
  }
  const Row s0 = r[0] + r[7], s1 = r[1] + r[6], s2 = r[2] + r[5], s3 = r[3] + r[4];
  const Row d0 = r[0] - r[7], d1 = r[1] - r[6], d2 = r[2] - r[5], d3 = r[3] - r[4];
  const Row e0 = s0 + s3, e1 = s1 + s2, e2 = s0 - s3, e3 = s1 - s2;
  const Row o0 = d1 + d2 + d0 + (d0 >> 1), o1 = d0 - d3 - d2 - (d2 >> 1);
  const Row o2 = d0 + d3 - d1 - (d1 >> 1), o3 = d1 - d2 + d3 + (d3 >> 1);
  r[0] = e0 + e1, r[2] = e2 + (e3 >> 1), r[4] = e0 - e1, r[6] = (e2 >> 1) - e3;
  r[1] = o0 + (o3 >> 2), r[3] = o1 + (o2 >> 2), r[5] = o2 - (o1 >> 2), r[7] = (o0 >> 2) - o3;
}

template <int kSide>
__attribute__((always_inline)) inline void InverseColumns(Row* r) {
  if (kSide == 4) {
#pragma GCC unroll 2
    for (int nth = 0; nth < 2; nth++, r += 4) {
      const Row e0 = r[0] + r[2], e1 = r[0] - r[2], e2 = (r[1] >> 1) - r[3], e3 = r[1] + (r[3] >> 1);
      r[0] = e0 + e3, r[1] = e1 + e2, r[2] = e1 - e2, r[3] = e0 - e3;
    }
    return;
  }
  const Row e0 = r[0] + r[4], e2 = r[0] - r[4], e4 = (r[2] >> 1) - r[6], e6 = r[2] + (r[6] >> 1);
  const Row e1 = r[5] - r[3] - r[7] - (r[7] >> 1), e3 = r[1] + r[7] - r[3] - (r[3] >> 1);
  const Row e5 = r[7] - r[1] + r[5] + (r[5] >> 1), e7 = r[3] + r[5] + r[1] + (r[1] >> 1);
  const Row f0 = e0 + e6, f2 = e2 + e4, f4 = e2 - e4, f6 = e0 - e6;
  const Row f1 = e1 + (e7 >> 2), f3 = e3 + (e5 >> 2), f5 = (e3 >> 2) - e5, f7 = e7 - (e1 >> 2);
  r[0] = f0 + f7, r[1] = f2 + f5, r[2] = f4 + f3, r[3] = f6 + f1;
  r[4] = f6 - f1, r[5] = f4 - f3, r[6] = f2 - f5, r[7] = f0 - f7;
}

// Transforms the error of a prediction. Both are 8 rows of 16 samples.
template <int kSide>
inline void Transform(const uint8_t* source, const uint8_t* prediction, Coefficients& to) {
  Row rows[8];
#pragma GCC unroll 8
  for (int row = 0; row < 8; row++) rows[row] = Row(Widened(source + 16 * row)) - Row(Widened(prediction + 16 * row));
  ForwardColumns<kSide>(rows);
  Transpose(rows);
  ForwardColumns<kSide>(rows);
#pragma GCC unroll 8
  for (int row = 0; row < 8; row++) to.rows[row] = rows[row];
}

// Adds a residual to 8 rows of 16 samples.
template <int kSide>
inline void AddResidual(const Coefficients& residual, uint8_t* samples) {
  Row rows[8];
#pragma GCC unroll 8
  for (int row = 0; row < 8; row++) rows[row] = residual.rows[row];
  InverseColumns<kSide>(rows);
  Transpose(rows);
  InverseColumns<kSide>(rows);
  const auto sum = [&](int row) { return __m256i(((rows[row] + 32) >> 6) + Row(Widened(samples + 16 * row))); };
#pragma GCC unroll 4
  for (int row = 0; row < 8; row += 2) {
    Store256(samples + 16 * row, _mm256_permute4x64_epi64(_mm256_packus_epi16(sum(row), sum(row + 1)), 0xd8));
  }
}

}  // namespace panorelay
