// What is decided about a macroblock, and what its neighbours derive from that.
#pragma once

#include "blocks.h"

namespace panorelay {

// In quarter samples.
struct alignas(4) Vector {
  int16_t right, down;

  Vector() = default;
  // It is stored in one piece, since a load that spans two stores has to wait.
  Vector(int right, int down) {
    const uint32_t both = uint16_t(right) | uint32_t(down) << 16;
    memcpy(this, &both, sizeof both);
  }
  bool operator==(Vector other) const { return memcmp(this, &other, sizeof other) == 0; }
  bool operator!=(Vector other) const { return !(*this == other); }
  Vector operator+(Vector other) const { return {right + other.right, down + other.down}; }
  Vector operator-(Vector other) const { return {right - other.right, down - other.down}; }
  int Length() const { return std::max(abs(right), abs(down)); }
};

// A part of a macroblock that has one vector, measured in quarters.
struct Partition {
  int x, y, width, height;

  int First() const { return 2 * y + x; }
  // A bit for each of its quarters.
  int Mask() const { return ((2 * width - 1) * (height == 2 ? 5 : 1)) << First(); }
};

// The ways to partition a macroblock, in the order of H.264's table 7-13.
struct Shape {
  int count;
  Partition partitions[4];
};
constexpr Shape kShapes[4] = {{1, {{0, 0, 2, 2}}},
                              {2, {{0, 0, 2, 1}, {0, 1, 2, 1}}},
                              {2, {{0, 0, 1, 2}, {1, 0, 1, 2}}},
                              {4, {{0, 0, 1, 1}, {1, 0, 1, 1}, {0, 1, 1, 1}, {1, 1, 1, 1}}}};

enum class Kind : uint8_t { kAbsent, kIntra, kInter, kSkip };

// Intra prediction by the mean, which a block counts as if it has no mode.
constexpr uint8_t kMeanMode = 2;

struct Macroblock {
  // For each quarter. They are zero unless it is predicted from another frame.
  Vector vectors[4] = {};
  // The sizes of the coded differences of those, across and down.
  uint8_t differences[4][2] = {};
  // The intra modes of its 4x4 blocks, in the order of reading.
  uint8_t modes[16] = {2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2};
  // A bit for each 4x4 block of luma that has a residual, in the order of reading.
  uint16_t coded = 0;
  // A bit for each quarter that has one.
  uint8_t luma_pattern = 0;
  // 1 if chroma has only DC levels, and 2 if it has others.
  uint8_t chroma_pattern = 0;
  // A bit for each plane with DC levels, and four for each plane's blocks with others.
  uint8_t chroma_dc = 0, chroma_ac = 0;
  Kind kind = Kind::kAbsent;
  uint8_t shape = 0, chroma_mode = 0;
  // Without a residual, that of the macroblock before it.
  uint8_t qp = 0;
  bool has_8x8_transform = false;

  bool IsPresent() const { return kind != Kind::kAbsent; }
  bool HasVectors() const { return kind >= Kind::kInter; }

  void SetVector(Partition partition, Vector vector) {
    for (int rest = partition.Mask(); rest; rest &= rest - 1) vectors[__builtin_ctz(rest)] = vector;
  }
};

// A macroblock's position, and the macroblocks before it. Those outside the picture are absent.
struct Place {
  int column, row;
  const Macroblock *left, *above;

  // The vector that a partition's is coded against, given the earlier partitions of `own` (H.264, 8.4.1.3).
  __attribute__((always_inline)) Vector Predicted(const Macroblock& own, Partition it) const {
    const Neighbour a = At(own, it.x - 1, it.y), b = At(own, it.x, it.y - 1);
    const bool has_next = it.y ? it.x + it.width < 2 : above[(it.x + it.width) / 2].IsPresent();
    const Neighbour c = At(own, has_next ? it.x + it.width : it.x - 1, it.y - 1);
    if (it.width != it.height) {
      const Neighbour preferred = it.width == 2 ? (it.y ? a : b) : (it.x ? c : a);
      if (preferred.has_vector) return preferred.vector;
    }
    if (a.has_vector + b.has_vector + c.has_vector == 1) return a.vector + b.vector + c.vector;
    return {Median(a.vector.right, b.vector.right, c.vector.right),
            Median(a.vector.down, b.vector.down, c.vector.down)};
  }

  // The vector of a skipped macroblock, given the one that is predicted for all of it (8.4.1.1).
  Vector Skipped(Vector predicted) const {
    const auto is_at_rest = [](const Macroblock* it, int quarter) {
      return it->kind != Kind::kIntra && it->vectors[quarter] == Vector{};
    };
    return is_at_rest(left, 1) || is_at_rest(above, 2) ? Vector{} : predicted;
  }

  // The intra mode that is expected for the block whose top left 4x4 block is given (8.3.1.1).
  int PredictedMode(const Macroblock& own, int x, int y) const {
    if ((!x && !column) || (!y && !row)) return kMeanMode;
    return std::min(x ? own.modes[4 * y + x - 1] : left->modes[4 * y + 3],
                    y ? own.modes[4 * y + x - 4] : above->modes[12 + x]);
  }

 private:
  struct Neighbour {
    Vector vector;
    bool has_vector;
  };

  static int Median(int a, int b, int c) { return Clamped(c, std::min(a, b), std::max(a, b)); }

  __attribute__((always_inline)) Neighbour At(const Macroblock& own, int x, int y) const {
    if (x >= 0 && y >= 0) return {own.vectors[2 * y + x], true};
    const Macroblock* it = y < 0 ? above + (x >> 1) : left;
    return {it->vectors[2 * (y & 1) + (x & 1)], it->HasVectors()};
  }
};

}  // namespace panorelay
