// Predicts a block from the samples beside and above it (H.264, 8.3).
//
// Those samples form one line, the edge: up the left side, through the corner at 0, and along the top. Every
// directional mode only rearranges that line or a smoothed copy of it, so a mode is a table of shuffles.
#pragma once

#include "macroblock.h"

namespace panorelay {

constexpr int kModes = 9;

// Which line a predicted sample is taken from: the edge, the means of two of its samples, or its smoothing over three.
enum Line { kEdge, kMeans, kSmoothed };

struct Tap {
  Line line;
  int at;
};

constexpr Tap TapOf(int mode, int x, int y) {
  const auto line = [](int parity) { return parity & 1 ? kSmoothed : kMeans; };
  switch (mode) {
    case 0:
      return {kEdge, x + 1};
    case 1:
      return {kEdge, -y - 1};
    case 3:
      return {kSmoothed, x + y + 2};
    case 4:
      return {kSmoothed, x - y};
    case 5:
      return 2 * x < y ? Tap{kSmoothed, 2 * x - y + 1} : Tap{line(y), x - y / 2};
    case 6:
      return 2 * y < x ? Tap{kSmoothed, x - 2 * y - 1} : Tap{line(x), x / 2 - y - 1 + x % 2};
    case 7:
      return {line(y), x + y / 2 + 1 + y % 2};
    case 8:
      return {line(x), -y - x / 2 - 2};
    // The mean takes the corner's place.
    default:
      return {kEdge, 0};
  }
}

// Which sides of a block have been decoded.
struct Sides {
  bool left, top, top_right;

  // Those of the block with so many 4x4 blocks on a side, whose top left one is given.
  static Sides Of(const Place& place, int x, int y, int side) {
    const int kHasTopRight = 0x5750;
    const bool inside = side == 2 ? x == 0 : kHasTopRight >> (4 * y + x) & 1;
    return {x || place.column, y || place.row, y ? inside : place.above[(x + side) / 4].IsPresent()};
  }

  // A bit for each mode that they allow.
  int Modes() const { return left && top ? 0x1ff : left ? 0x106 : top ? 0x08d : 0x004; }
};

template <int kSide>
class Edge {
 public:
  Edge(const uint8_t* block, ptrdiff_t stride, Sides sides) {
    uint8_t* edge = lines_[kEdge] + kCorner;
    memcpy(edge + 1, block - stride, 2 * kSide);
    if (!sides.top_right) memset(edge + 1 + kSide, edge[kSide], kSide);
#pragma GCC unroll 8
    for (int y = 0; y < kSide; y++) edge[-1 - y] = block[y * stride - 1];
    edge[0] = !sides.left ? edge[1] : !sides.top ? edge[-1] : block[-stride - 1];
    Extend();
    if (kSide == 8) {
      Store256(edge - kFirst, Smoothed());
      Extend();
    }
    Store256(lines_[kSmoothed] + kCorner - kFirst, Smoothed());
    Store256(lines_[kMeans] + kCorner - kFirst, _mm256_avg_epu8(Load256(edge - kFirst), Load256(edge - kFirst + 1)));
    int left = kSide / 2, top = kSide / 2;
    for (int at = 1; at <= kSide; at++) left += edge[-at], top += edge[at];
    edge[0] = sides.left || sides.top ? ((sides.left ? left : top) + (sides.top ? top : left)) / (2 * kSide) : 128;
  }

  // Sixteen samples of a line.
  __m128i Window(int line, int first) const { return Load128(lines_[line] + kCorner + first); }

 private:
  static constexpr int kCorner = 16, kFirst = 14;

  // Repeats the samples at its ends.
  void Extend() {
    uint8_t* edge = lines_[kEdge] + kCorner;
    memset(edge - kSide - 8, edge[-kSide], 8);
    edge[2 * kSide + 1] = edge[2 * kSide];
  }

  __m256i Smoothed() const {
    const uint8_t* first = lines_[kEdge] + kCorner - kFirst;
    const __m256i before = Load256(first - 1), after = Load256(first + 1);
    const __m256i rounded_down =
        _mm256_sub_epi8(_mm256_avg_epu8(before, after), (before ^ after) & _mm256_set1_epi8(1));
    return _mm256_avg_epu8(rounded_down, Load256(first));
  }

  uint8_t lines_[3][48] = {};
};

// For each mode of an 8x8 block: where its window on the lines begins, and its shuffles of two lines.
struct Shuffles8x8 {
  int first[kModes] = {};
  uint8_t of[kModes][2][64] = {};

  constexpr Shuffles8x8() {
    for (int mode = 0; mode < kModes; mode++) {
      first[mode] = 16;
      for (int at = 0; at < 64; at++) first[mode] = std::min(first[mode], TapOf(mode, at % 8, at / 8).at);
      for (int at = 0; at < 64; at++) {
        const Tap tap = TapOf(mode, at % 8, at / 8);
        of[mode][tap.line == kSmoothed][at] = tap.at - first[mode];
        of[mode][tap.line != kSmoothed][at] = 0x80;
      }
    }
  }
};

// Predicts an 8x8 block in two modes, side by side.
inline void Predict(const Edge<8>& edge, int one, int other, Pair& to) {
  static constexpr Shuffles8x8 kShuffles;
  __m256i rows[2][2];
#pragma GCC unroll 2
  for (int block = 0; block < 2; block++) {
    const int mode = block ? other : one, first = kShuffles.first[mode];
    const __m256i plain = _mm256_broadcastsi128_si256(edge.Window(mode <= kMeanMode ? kEdge : kMeans, first));
    const __m256i smoothed = _mm256_broadcastsi128_si256(edge.Window(kSmoothed, first));
#pragma GCC unroll 2
    for (int half = 0; half < 2; half++) {
      const __m256i four = _mm256_shuffle_epi8(plain, Load256(kShuffles.of[mode][0] + 32 * half)) |
                           _mm256_shuffle_epi8(smoothed, Load256(kShuffles.of[mode][1] + 32 * half));
      rows[block][half] = _mm256_permute4x64_epi64(four, 0xd8);
    }
  }
  for (int half = 0; half < 2; half++) {
    Store256(to.samples + 64 * half, _mm256_unpacklo_epi64(rows[0][half], rows[1][half]));
    Store256(to.samples + 64 * half + 32, _mm256_unpackhi_epi64(rows[0][half], rows[1][half]));
  }
}

// A pair has room for eight 4x4 blocks, so the rarest mode is left out. These are in the order of coding.
constexpr int kModes4x4[8] = {0, 1, 2, 3, 4, 5, 6, 8};

struct Shuffles4x4 {
  static constexpr int kFirst = -7;
  uint8_t of[3][128] = {};

  constexpr Shuffles4x4() {
    for (int at = 0; at < 128; at++) {
      const int x = at % 16, y = at / 16;
      const Tap tap = TapOf(kModes4x4[x / 8 * 4 + y / 4 * 2 + x / 4 % 2], x % 4, y % 4);
      for (int line = 0; line < 3; line++) of[line][at] = line == tap.line ? tap.at - kFirst : 0x80;
    }
  }
};

// Predicts a 4x4 block in eight modes.
inline void Predict(const Edge<4>& edge, Pair& to) {
  static constexpr Shuffles4x4 kShuffles;
#pragma GCC unroll 4
  for (int at = 0; at < 128; at += 32) {
    __m256i rows = {};
#pragma GCC unroll 3
    for (int line = 0; line < 3; line++) {
      const __m256i window = _mm256_broadcastsi128_si256(edge.Window(line, Shuffles4x4::kFirst));
      rows |= _mm256_shuffle_epi8(window, Load256(kShuffles.of[line] + at));
    }
    Store256(to.samples + at, rows);
  }
}

// Predicts a plane of chroma into a half of a pair: mode 0 by means, 1 from the left, and 2 from above (8.3.4).
inline void PredictChroma(int mode, const uint8_t* block, ptrdiff_t stride, const Place& place, uint8_t* to) {
  if (mode) {
    for (int y = 0; y < 8; y++) {
      mode == 1 ? memset(to + 16 * y, block[y * stride - 1], 8) : memcpy(to + 16 * y, block - stride, 8);
    }
    return;
  }
  int left[2] = {2, 2}, top[2] = {2, 2};
  for (int at = 0; at < 8; at++) left[at / 4] += block[at * stride - 1], top[at / 4] += block[at - stride];
  for (int nth = 0; nth < 4; nth++) {
    const int x = nth % 2, y = nth / 2;
    const bool has_left = place.column && (x <= y || !place.row), has_top = place.row && (y <= x || !place.column);
    const int mean = has_left || has_top ? ((has_left ? left[y] : top[x]) + (has_top ? top[x] : left[y])) / 8 : 128;
    for (int row = 0; row < 4; row++) memset(to + 16 * (4 * y + row) + 4 * x, mean, 4);
  }
}

}  // namespace panorelay
