// Pictures: the caller's, and those that a decoder reconstructs.
#pragma once

#include <vector>

#include "blocks.h"

namespace panorelay {

// The caller's picture: three planes, one after another, without gaps.
struct Source {
  const uint8_t* samples;
  int width, height;

  int Width(int plane) const { return plane ? (width + 1) / 2 : width; }
  int Height(int plane) const { return plane ? (height + 1) / 2 : height; }
  const uint8_t* Plane(int plane) const {
    return plane ? samples + width * height + (plane - 1) * Width(1) * Height(1) : samples;
  }

  // The macroblock in a column and row. What lies outside the picture repeats its edge.
  void Read(int column, int row, Luma& luma, Pair& chroma) const {
    // A share of the next row of macroblocks, in the order in which it lies in memory.
    for (int line = 0; line < 4; line++)
      __builtin_prefetch(samples + 16 * (row + 1) * width + 256 * column + 64 * line);
    for (int plane : {1, 2}) __builtin_prefetch(Plane(plane) + 8 * (row + 1) * Width(1) + 64 * column);
    if (16 * column + 16 <= width && 16 * row + 16 <= height) {
      const int offset = 8 * (row * Width(1) + column);
      Gather(samples + 16 * (row * width + column), width, luma);
      Gather(Plane(1) + offset, Plane(2) + offset, Width(1), chroma);
      return;
    }
    CopyAtEdge<16>(0, column, row, luma.samples);
    CopyAtEdge<8>(1, column, row, chroma.samples);
    CopyAtEdge<8>(2, column, row, chroma.samples + 8);
  }

  template <int kSide>
  void CopyAtEdge(int plane, int column, int row, uint8_t* to) const {
    const int inside = std::min(Width(plane) - kSide * column, kSide);
    const uint8_t *first = Plane(plane) + kSide * column, *end = Plane(2) + Width(2) * Height(2);
    const __m128i order = _mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    for (int y = 0; y < kSide; y++) {
      const uint8_t* from = first + std::min(kSide * row + y, Height(plane) - 1) * Width(plane);
      __m128i line = {};
      end - from >= 16 ? memcpy(&line, from, 16) : memcpy(&line, from, inside);
      line = _mm_shuffle_epi8(line, _mm_min_epu8(order, _mm_set1_epi8(inside - 1)));
      memcpy(to + 16 * y, &line, kSide);
    }
  }
};

// A reconstructed picture of whole macroblocks, with a margin for vectors that point outside it.
class Frame {
 public:
  // In samples of luma.
  static constexpr int kMargin = 32;

  // Gives it a size in macroblocks, and leaves its samples undefined.
  void Resize(int columns, int rows) {
    columns_ = columns;
    rows_ = rows;
    const size_t area = Stride(0) * (16 * rows + 2 * kMargin);
    // Vector loads run past the last row.
    const size_t blocks = (area * 3 / 2 + Stride(0)) / sizeof(Luma) + 2;
    if (memory_.size() < blocks) memory_.resize(blocks);
    uint8_t* start = memory_.data()->samples;
    corners_[0] = start + kMargin * (Stride(0) + 1);
    corners_[1] = start + area + kMargin / 2 * (Stride(1) + 1);
    corners_[2] = corners_[1] + area / 4;
  }

  ptrdiff_t Stride(int plane) const { return Side(plane) * (columns_ + 2 * kMargin / 16); }

  // The top left sample of a macroblock.
  uint8_t* At(int plane, int column, int row) const {
    return corners_[plane] + Side(plane) * (row * Stride(plane) + column);
  }

  // Asks for one macroblock's share of a row of them, in the order in which that lies in memory.
  // Unless it is inlined, GCC finds that it has no effect, and drops the call.
  __attribute__((always_inline)) void Prefetch(int column, int row) const {
    for (int line = 0; line < 5; line++) __builtin_prefetch(At(0, 0, row) + 64 * (5 * column + line));
    for (int plane : {1, 2}) __builtin_prefetch(At(plane, 0, row) + 80 * column);
  }

  // Repeats its edges in its margin.
  void FillMargin() {
    FillMargin<kMargin>(0);
    FillMargin<kMargin / 2>(1);
    FillMargin<kMargin / 2>(2);
  }

  // Each row of macroblocks counts by its weight.
  double MeanSquaredError(const Source& source, const float* weights) const {
    double sum = 0, rows = 0;
    for (int y = 0; y < source.height; y++) {
      const uint8_t *own = corners_[0] + y * Stride(0), *other = source.samples + y * source.width;
      uint32_t in_row = 0;
      for (int x = 0; x < source.width; x++) in_row += (own[x] - other[x]) * (own[x] - other[x]);
      sum += double(weights[y / 16]) * in_row;
      rows += weights[y / 16];
    }
    return sum / (source.width * rows);
  }

 private:
  static int Side(int plane) { return plane ? 8 : 16; }

  template <int kWidth>
  void FillMargin(int plane) {
    const ptrdiff_t stride = Stride(plane), width = Side(plane) * columns_, height = Side(plane) * rows_;
    uint8_t *first = corners_[plane], *last = first + (height - 1) * stride;
    for (uint8_t* row = first; row <= last; row += stride) {
      memset(row - kWidth, row[0], kWidth);
      memset(row + width, row[width - 1], kWidth);
    }
    for (int nth = 1; nth <= kWidth; nth++) {
      memcpy(first - kWidth - nth * stride, first - kWidth, stride);
      memcpy(last - kWidth + nth * stride, last - kWidth, stride);
    }
  }

  int columns_ = 0, rows_ = 0;
  std::vector<Luma> memory_;
  uint8_t* corners_[3] = {};
};

}  // namespace panorelay
