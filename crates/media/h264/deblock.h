// The deblocking filter (H.264, 8.7), for a frame with one reference.
#pragma once

#include "frame.h"
#include "macroblock.h"
#include "openh264.h"

namespace panorelay {

class Deblocker {
 public:
  explicit Deblocker(Frame& frame) : frame_(frame) {}

  void Filter(const Place& place, const Macroblock& own) {
    FilterEdges<false>(place, own, *place.left);
    FilterEdges<true>(place, own, *place.above);
  }

 private:
  // Tables 8-16 and 8-17.
  struct Thresholds {
    int alpha, beta;
    // By strength. At -1 nothing is filtered.
    int8_t limits[4];

    explicit Thresholds(int qp) {
      static constexpr uint8_t kTable[][5] = {
          {0, 0, 0, 0, 0},      {4, 2, 0, 0, 0},      {4, 2, 0, 0, 1},       {5, 2, 0, 0, 1},
          {6, 3, 0, 0, 1},      {7, 3, 0, 0, 1},      {8, 3, 0, 1, 1},       {9, 3, 0, 1, 1},
          {10, 4, 1, 1, 1},     {12, 4, 1, 1, 1},     {13, 4, 1, 1, 1},      {15, 6, 1, 1, 1},
          {17, 6, 1, 1, 2},     {20, 7, 1, 1, 2},     {22, 7, 1, 1, 2},      {25, 8, 1, 1, 2},
          {28, 8, 1, 2, 3},     {32, 9, 1, 2, 3},     {36, 9, 2, 2, 3},      {40, 10, 2, 2, 4},
          {45, 10, 2, 3, 4},    {50, 11, 2, 3, 4},    {56, 11, 3, 3, 5},     {63, 12, 3, 4, 6},
          {71, 12, 3, 4, 6},    {80, 13, 4, 5, 7},    {90, 13, 4, 5, 8},     {101, 14, 4, 6, 9},
          {113, 14, 5, 7, 10},  {127, 15, 6, 8, 11},  {144, 15, 6, 8, 13},   {162, 16, 7, 10, 14},
          {182, 16, 8, 11, 16}, {203, 17, 9, 12, 18}, {226, 17, 10, 13, 20}, {255, 18, 11, 15, 23},
          {255, 18, 13, 17, 25}};
      const uint8_t* row = kTable[std::max(qp - 15, 0)];
      alpha = row[0];
      beta = row[1];
      limits[0] = -1;
      memcpy(limits + 1, row + 2, 3);
    }
  };

  // Filters the four edges that cross one axis. `other` lies beyond the first.
  template <bool kIsDown>
  void FilterEdges(const Place& place, const Macroblock& own, const Macroblock& other) {
    if (own.kind == Kind::kSkip && !other.coded && other.HasVectors() && !other.shape &&
        (own.vectors[0] - other.vectors[0]).Length() < 4) {
      return;
    }
    const int edges = own.coded || own.shape || own.kind == Kind::kIntra ? 4 : 1;
    const int step = own.has_8x8_transform ? 2 : 1;
    for (int edge = other.IsPresent() ? 0 : step; edge < edges; edge += step) {
      const Macroblock& beyond = edge ? own : other;
      const uint32_t strengths = Strengths<kIsDown>(own, beyond, edge);
      if (!strengths) continue;
      if (own.qp != qps_[0] || beyond.qp != qps_[1]) SetThresholds(own.qp, beyond.qp);
      FilterEdge<kIsDown>(place, edge, strengths);
    }
  }

  // For an edge between macroblocks with these quantisers.
  void SetThresholds(int one, int other) {
    const uint8_t* chroma = WelsCommon::g_kuiChromaQpTable;
    qps_[0] = one;
    qps_[1] = other;
    luma_ = Thresholds((one + other + 1) / 2);
    chroma_ = Thresholds((chroma[one] + chroma[other] + 1) / 2);
  }

  // A byte for each 4x4 block along an edge.
  template <bool kIsDown>
  static uint32_t Strengths(const Macroblock& own, const Macroblock& other, int edge) {
    if (own.kind == Kind::kIntra || other.kind == Kind::kIntra) return edge ? 0x03030303 : 0x04040404;
    const int pitch = kIsDown ? 4 : 1;
    const uint32_t coded = own.coded >> pitch * edge | other.coded >> pitch * ((edge + 3) % 4);
    // Multiplying moves each of four bits to a byte of its own.
    const uint32_t bytes = kIsDown ? (coded & 15) * 0x204081 & 0x01010101
                                   : (coded & 1) | (coded & 0x10) << 4 | (coded & 0x100) << 8 | (coded & 0x1000) << 12;
    uint32_t moved = 0;
    for (int half = 0; edge % 2 == 0 && half < 2; half++) {
      const int quarter = kIsDown ? edge + half : 2 * half + edge / 2, before = quarter ^ (kIsDown ? 2 : 1);
      moved |= ((own.vectors[quarter] - other.vectors[before]).Length() >= 4) * 0x0101u << 16 * half;
    }
    return 2 * bytes | (moved & ~bytes);
  }

  template <bool kIsDown>
  void FilterEdge(const Place& place, int edge, uint32_t strengths) {
    const int stride = frame_.Stride(0), chroma_stride = frame_.Stride(1);
    uint8_t* luma = frame_.At(0, place.column, place.row) + 4 * edge * (kIsDown ? stride : 1);
    uint8_t* blue = frame_.At(1, place.column, place.row) + 2 * edge * (kIsDown ? chroma_stride : 1);
    uint8_t* red = blue + (frame_.At(2, 0, 0) - frame_.At(1, 0, 0));
    if (strengths & 4) {
      (kIsDown ? DeblockLumaEq4V_ssse3 : DeblockLumaEq4H_ssse3)(luma, stride, luma_.alpha, luma_.beta);
      (kIsDown ? DeblockChromaEq4V_ssse3 : DeblockChromaEq4H_ssse3)(blue, red, chroma_stride, chroma_.alpha,
                                                                    chroma_.beta);
      return;
    }
    const auto limits_of = [&](const Thresholds& it) {
      return _mm_shuffle_epi8(_mm_loadu_si32(it.limits), _mm_cvtsi32_si128(strengths));
    };
    alignas(16) int8_t limits[16];
    Store128(limits, limits_of(luma_));
    (kIsDown ? DeblockLumaLt4V_ssse3 : DeblockLumaLt4H_ssse3)(luma, stride, luma_.alpha, luma_.beta, limits);
    if (edge % 2) return;
    Store128(limits, _mm_add_epi8(limits_of(chroma_), _mm_set1_epi8(1)));
    (kIsDown ? DeblockChromaLt4V_ssse3 : DeblockChromaLt4H_ssse3)(blue, red, chroma_stride, chroma_.alpha, chroma_.beta,
                                                                  limits);
  }

  Frame& frame_;
  int qps_[2] = {};
  Thresholds luma_{0}, chroma_{0};
};

}  // namespace panorelay
