// How finely a row of macroblocks is coded, and how hard the encoder tries.
#pragma once

#include "blocks.h"
#include "openh264.h"

namespace panorelay {

// The error, in bits, from which each tool is tried. They were fitted for the best picture in a given time.
struct Effort {
  // Of a skip's luma or chroma: any other prediction.
  float search, search_for_chroma;
  // Of the best prediction so far: a search of whole samples, the neighbours' vectors, a nudge, and partitions.
  float whole_samples, neighbours, nudge, split;
  // What a shape must promise to be searched besides the most promising one. It may gain more than it promises.
  float other_shape;
  // What a step along the gradients must promise.
  float step;
  // Of the final prediction: a residual in a quarter, and one in chroma.
  float quarter, chroma;
  // Of the same: intra prediction, to which this multiple of the source's gradients is added.
  float intra, intra_gradients;
  // What the 8x8 transform must gain for the 4x4 one to be tried.
  float small_transform;
  // Beyond this a quarter's error is partly coded, and so costs less than in proportion.
  float uncoded;
};

// Later frames inherit every gain in the lowest temporal layer.
constexpr Effort kLowestLayerEffort = {20, 24, 10, 320, 80, 25, -5, 1, 8, 16, 40, 1, 22, 24};
constexpr Effort kUpperLayerEffort = {24, 32, 50, 560, 100, 60, INFINITY, 1, 60, 40, 28, 2.2, 22, 15};

struct Quality {
  static constexpr int kNoQp = -100;

  int qp, chroma_qp;
  // The squared error that a bit is worth, in luma and in chroma.
  float lambda, chroma_lambda;
  Effort effort;
  // Whether luma's errors count as they are drawn, so that fine detail counts for less.
  bool is_as_drawn = false;

  // The quantiser need not be whole: its fraction goes into the worth of a bit.
  // A change of the whole part takes bits, so it stays at `last_qp` if that is near enough.
  Quality(float wanted_qp, bool is_keyframe, bool is_lowest_layer, int last_qp)
      : effort(is_lowest_layer ? kLowestLayerEffort : kUpperLayerEffort) {
    // Upper layers have few levels, which are better spent in larger steps.
    const float best_qp = wanted_qp + (is_lowest_layer ? 0 : 1.5);
    const bool stays = fabsf(best_qp - last_qp) < (is_lowest_layer ? 1 : 2);
    qp = stays ? last_qp : Clamped(lroundf(best_qp), 1, 51);
    chroma_qp = WelsCommon::g_kuiChromaQpTable[qp];
    // Wiegand and Girod (2001) have 0.85, for levels that are rounded and not chosen.
    lambda = (is_keyframe ? 0.5 : 0.66) * exp2f((wanted_qp - 12) / 3);
    // Chroma counts for a little more than its step says, so that colour gains along with luma.
    chroma_lambda = 0.85 * lambda * exp2f((chroma_qp - qp) / 3.0f);
  }
};

}  // namespace panorelay
