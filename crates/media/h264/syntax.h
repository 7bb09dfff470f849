// Writes macroblocks (H.264, 7.3.5 and 9.3.3.1), and says what their parts would cost.
#pragma once

#include "levels.h"
#include "macroblock.h"

namespace panorelay {

// The levels of a macroblock's chroma. The first place of each block in `ac` is unused.
struct ChromaLevels {
  Levels ac[2];
  int dc_present[2];
  int16_t dc[2][4];
};

// A macroblock with all that is written of it.
struct Choice {
  Macroblock macroblock;
  Levels luma[4];
  // The squared error that remains and the bits that it takes, both in bits.
  float cost;
};

// The 4x4 blocks in the order of coding: how far across and down each lies.
inline int BlockX(int nth) { return (nth & 1) | (nth >> 1 & 2); }
inline int BlockY(int nth) { return (nth >> 1 & 1) | (nth >> 2 & 2); }

class Syntax {
 public:
  Cabac cabac;
  LevelCoder<kLuma4x4> luma_4x4{cabac};
  LevelCoder<kLuma8x8> luma_8x8{cabac};
  LevelCoder<kChromaDc> chroma_dc{cabac};
  LevelCoder<kChromaAc> chroma_ac{cabac};

  // The quantiser of the residuals that are written from now on.
  int qp;

  Syntax(bool is_keyframe, int slice_qp, uint8_t* output)
      : cabac(is_keyframe, slice_qp, output), qp(slice_qp), is_keyframe_(is_keyframe), written_qp_(slice_qp) {}

  void WriteSkip(const Place& place, Macroblock& own) {
    cabac.Put(SkipContext(place), true);
    KeepQuantiser(own);
  }

  // Writes a macroblock that is not skipped, and notes its quantiser and the differences of its vectors in it.
  void Write(const Place& place, Macroblock& own, const Levels* luma, const ChromaLevels& chroma) {
    const auto put = [&](int context, bool bin) { cabac.Put(context, bin); };
    Type(place, own.kind, own.shape, put);
    if (own.kind == Kind::kIntra) {
      put(TransformContext(place), own.has_8x8_transform);
      WriteModes(place, own);
    } else {
      for (int nth = 0; nth < kShapes[own.shape].count; nth++) {
        WriteVector(place, own, kShapes[own.shape].partitions[nth]);
      }
    }
    for (int quarter = 0; quarter < 4; quarter++) {
      put(PatternContext(place, own, quarter), own.luma_pattern >> quarter & 1);
    }
    ChromaPattern(place, own.chroma_pattern, put);
    if (!own.luma_pattern && !own.chroma_pattern) return KeepQuantiser(own);
    if (own.kind == Kind::kInter && own.luma_pattern) put(TransformContext(place), own.has_8x8_transform);
    WriteQuantiser(own);
    WriteLuma(place, own, luma);
    if (own.chroma_pattern) WriteChroma(place, own, chroma);
  }

  float SkipBits(const Place& place) const { return cabac.Bits(SkipContext(place), true); }

  float TypeBits(const Place& place, Kind kind, int shape) const {
    float bits = 0;
    Type(place, kind, shape, [&](int context, bool bin) { bits += cabac.Bits(context, bin); });
    return bits;
  }

  float TransformBits(const Place& place, bool is_8x8) const { return cabac.Bits(TransformContext(place), is_8x8); }

  float PatternBits(const Place& place, const Macroblock& own, int quarter, bool is_coded) const {
    return cabac.Bits(PatternContext(place, own, quarter), is_coded);
  }

  float ChromaPatternBits(const Place& place, int pattern) const {
    float bits = 0;
    ChromaPattern(place, pattern, [&](int context, bool bin) { bits += cabac.Bits(context, bin); });
    return bits;
  }

  float ModeBits(bool is_predicted) const { return cabac.Bits(68, is_predicted) + (is_predicted ? 0 : 3); }

  // Which of the neighbours of a 4x4 block of luma count as having levels.
  static int CodedNeighbours(const Place& place, const Macroblock& own, int x, int y) {
    const int at = 4 * y + x;
    return (x ? own.coded >> (at - 1) & 1 : IsCoded(own, place.left, place.left->coded >> (at + 3))) +
           2 * (y ? own.coded >> (at - 4) & 1 : IsCoded(own, place.above, place.above->coded >> (at + 12)));
  }

  static int DcNeighbours(const Place& place, const Macroblock& own, int plane) {
    return IsCoded(own, place.left, place.left->chroma_dc >> plane) +
           2 * IsCoded(own, place.above, place.above->chroma_dc >> plane);
  }

  // `at` counts the blocks of both planes.
  static int AcNeighbours(const Place& place, const Macroblock& own, int at) {
    return (at & 1 ? own.chroma_ac >> (at - 1) & 1 : IsCoded(own, place.left, place.left->chroma_ac >> (at + 1))) +
           2 * (at & 2 ? own.chroma_ac >> (at - 2) & 1 : IsCoded(own, place.above, place.above->chroma_ac >> (at + 2)));
  }

 private:
  static int IsCoded(const Macroblock& own, const Macroblock* neighbour, int flags) {
    return neighbour->IsPresent() ? flags & 1 : own.kind == Kind::kIntra;
  }

  static int SkipContext(const Place& place) {
    const auto is_coded = [](const Macroblock* it) { return it->kind == Kind::kIntra || it->kind == Kind::kInter; };
    return 11 + is_coded(place.left) + is_coded(place.above);
  }

  static int TransformContext(const Place& place) {
    return 399 + place.left->has_8x8_transform + place.above->has_8x8_transform;
  }

  static int PatternContext(const Place& place, const Macroblock& own, int quarter) {
    const auto is_empty = [](const Macroblock* it, int at) { return it->IsPresent() & ~(it->luma_pattern >> at) & 1; };
    return 73 + is_empty(quarter & 1 ? &own : place.left, quarter ^ 1) +
           2 * is_empty(quarter & 2 ? &own : place.above, quarter ^ 2);
  }

  // Gives `put` the context and value of each bin.
  template <typename Put>
  void Type(const Place& place, Kind kind, int shape, Put put) const {
    if (is_keyframe_) return put(3, false);
    put(SkipContext(place), false);
    put(14, kind == Kind::kIntra);
    if (kind == Kind::kIntra) return put(17, false);
    const bool is_halved = shape == 1 || shape == 2;
    put(15, is_halved);
    put(16 + is_halved, shape & 1);
    for (int quarter = 0; shape == 3 && quarter < 4; quarter++) put(21, true);
  }

  template <typename Put>
  static void ChromaPattern(const Place& place, int pattern, Put put) {
    const int left = place.left->chroma_pattern, above = place.above->chroma_pattern;
    put(77 + (left > 0) + 2 * (above > 0), pattern > 0);
    if (pattern) put(81 + (left > 1) + 2 * (above > 1), pattern > 1);
  }

  void KeepQuantiser(Macroblock& own) {
    own.qp = written_qp_;
    has_qp_changed_ = false;
  }

  // A change wraps around, so that it lies from -26 to 25 (7.4.5), and is coded in unary (table 9-3).
  void WriteQuantiser(Macroblock& own) {
    const int change = (qp - written_qp_ + 26 + 52) % 52 - 26, ones = change > 0 ? 2 * change - 1 : -2 * change;
    cabac.Put(60 + has_qp_changed_, ones > 0);
    for (int nth = 1; nth <= ones; nth++) cabac.Put(nth == 1 ? 62 : 63, nth < ones);
    own.qp = written_qp_ = qp;
    has_qp_changed_ = change;
  }

  void WriteModes(const Place& place, const Macroblock& own) {
    for (int nth = 0; nth < 16; nth += own.has_8x8_transform ? 4 : 1) {
      const int x = BlockX(nth), y = BlockY(nth);
      const int mode = own.modes[4 * y + x], predicted = place.PredictedMode(own, x, y);
      cabac.Put(68, mode == predicted);
      for (int bit = 0; mode != predicted && bit < 3; bit++) cabac.Put(69, (mode - (mode > predicted)) >> bit & 1);
    }
    cabac.Put(64 + (place.left->chroma_mode > 0) + (place.above->chroma_mode > 0), own.chroma_mode > 0);
    for (int nth = 1; nth <= std::min<int>(own.chroma_mode, 2); nth++) cabac.Put(67, own.chroma_mode > nth);
  }

  void WriteVector(const Place& place, Macroblock& own, Partition partition) {
    const int first = partition.First();
    const Vector difference = own.vectors[first] - place.Predicted(own, partition);
    const uint8_t* left = (partition.x ? &own : place.left)->differences[first ^ 1];
    const uint8_t* above = (partition.y ? &own : place.above)->differences[first ^ 2];
    for (int axis = 0; axis < 2; axis++) {
      const int value = axis ? difference.down : difference.right, size = abs(value);
      const int contexts = axis ? 47 : 40, around = left[axis] + above[axis];
      for (int rest = partition.Mask(); rest; rest &= rest - 1) {
        own.differences[__builtin_ctz(rest)][axis] = std::min(size, 33);
      }
      cabac.Put(contexts + (around > 2) + (around > 32), size > 0);
      if (!size) continue;
      for (int nth = 1; nth <= std::min(size, 8); nth++) cabac.Put(contexts + std::min(nth + 2, 6), size > nth);
      if (size > 8) cabac.PutExpGolomb(size - 9, 3);
      cabac.PutBypass(value < 0);
    }
  }

  void WriteLuma(const Place& place, const Macroblock& own, const Levels* luma) {
    for (int rest = own.luma_pattern; rest; rest &= rest - 1) {
      const int quarter = __builtin_ctz(rest);
      const Levels& levels = luma[quarter];
      if (own.has_8x8_transform) {
        luma_8x8.Write(levels.present, levels.values);
        continue;
      }
      for (int nth = 0; nth < 4; nth++) {
        const int neighbours = CodedNeighbours(place, own, BlockX(4 * quarter + nth), BlockY(4 * quarter + nth));
        luma_4x4.Write(neighbours, levels.present >> 16 * nth & 0xffff, levels.values + 16 * nth);
      }
    }
  }

  void WriteChroma(const Place& place, const Macroblock& own, const ChromaLevels& levels) {
    for (int plane = 0; plane < 2; plane++) {
      chroma_dc.Write(DcNeighbours(place, own, plane), levels.dc_present[plane], levels.dc[plane]);
    }
    for (int at = 0; own.chroma_pattern > 1 && at < 8; at++) {
      const Levels& ac = levels.ac[at / 4];
      const int first = at % 4 * 16 + 1;
      chroma_ac.Write(AcNeighbours(place, own, at), ac.present >> first & 0x7fff, ac.values + first);
    }
  }

  const bool is_keyframe_;
  int written_qp_;
  // Whether the last macroblock changed the quantiser.
  bool has_qp_changed_ = false;
};

}  // namespace panorelay
