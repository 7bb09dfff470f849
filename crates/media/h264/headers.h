// Parameter sets and slice headers (H.264, 7.3), as short as they can be: a small tile's frame has few other bytes.
#pragma once

#include <vector>

#include "blocks.h"

namespace panorelay {

// What stays the same in a stream.
struct Stream {
  int32_t width, height;
  float fps;
  // How many frames lie from one of the lowest temporal layer to the next.
  int32_t period;
  // Whether keyframes are long-term references.
  bool is_long_term;

  int Columns() const { return (width + 15) / 16; }
  int Rows() const { return (height + 15) / 16; }
};

// Where a frame lies among the others.
struct Position {
  // How many frames before it its keyframe and its parent lie. Both are 0 in a keyframe.
  uint32_t nth, distance;
};

// Appends one NAL unit to a stream in Annex B.
class NalWriter {
 public:
  NalWriter(std::vector<uint8_t>& output, int importance, int type) : output_(output) {
    output.insert(output.end(), {0, 0, 0, 1, uint8_t(importance << 5 | type)});
  }

  void Put(int bits, uint32_t value) {
    pending_ = pending_ << bits | value;
    for (count_ += bits; count_ >= 8;) PutByte(pending_ >> (count_ -= 8));
  }

  void PutUnsigned(uint32_t value) { Put(63 - 2 * __builtin_clz(value + 1), value + 1); }
  void PutSigned(int value) { PutUnsigned(value > 0 ? 2 * value - 1 : -2 * value); }

  // Ends a parameter set.
  void Finish() {
    Put(1, 1);
    Put(-count_ & 7, 0);
  }

  // Ends a slice with what CABAC wrote, which begins at a whole byte.
  void Finish(const uint8_t* data, size_t length) {
    while (count_) Put(1, 1);
    for (const uint8_t* end = data + length; data < end;) {
      // Only zeros need a closer look.
      const uint8_t* plain = zeros_ ? data : std::find(data, end, 0);
      output_.insert(output_.end(), data, plain);
      data = plain;
      if (data < end) PutByte(*data++);
    }
  }

 private:
  void PutByte(uint8_t byte) {
    if (zeros_ == 2 && byte <= 3) {
      output_.push_back(3);
      zeros_ = 0;
    }
    output_.push_back(byte);
    zeros_ = byte ? 0 : zeros_ + 1;
  }

  std::vector<uint8_t>& output_;
  uint64_t pending_ = 0;
  int count_ = 0, zeros_ = 0;
};

class Headers {
 public:
  explicit Headers(const Stream& stream) : stream_(stream) {}

  bool IsReference(Position position) const { return stream_.period == 1 || position.nth % 2 == 0; }

  // Begins a keyframe, after which slices are expected to have about this quantiser.
  void WriteParameterSets(int usual_qp, std::vector<uint8_t>& output) {
    // A decoder may start anew when its sets change, so they stay while a slice's header is about as short.
    if (abs(usual_qp - usual_qp_) > 2) usual_qp_ = usual_qp;
    keyframes_++;
    WriteSequence(NalWriter(output, 3, 7));
    WritePicture(NalWriter(output, 3, 8));
  }

  NalWriter BeginSlice(Position position, int qp, std::vector<uint8_t>& output) const {
    const bool is_keyframe = position.nth == 0;
    NalWriter nal(output, IsReference(position) ? 3 : 0, is_keyframe ? 5 : 1);
    nal.PutUnsigned(0);                    // first_mb_in_slice
    nal.PutUnsigned(is_keyframe ? 2 : 0);  // slice_type
    nal.PutUnsigned(0);                    // pic_parameter_set_id
    nal.Put(kFrameNumberBits, References(position.nth) % (1 << kFrameNumberBits));
    if (is_keyframe) {
      nal.PutUnsigned(keyframes_ % 256);  // idr_pic_id
      nal.Put(2, stream_.is_long_term);   // no_output_of_prior_pics_flag, long_term_reference_flag
    } else {
      nal.Put(1, 0);  // num_ref_idx_active_override_flag
      WriteParent(position, nal);
      if (IsReference(position)) nal.Put(1, 0);  // adaptive_ref_pic_marking_mode_flag
      nal.PutUnsigned(0);                        // cabac_init_idc
    }
    nal.PutSigned(qp - usual_qp_);
    return nal;
  }

  // The most bytes that its level allows a frame (A.3.1). Any keyframe may be a decoder's first.
  double MostBytes(Position position) const {
    const Level level = ChooseLevel();
    const double area = stream_.Columns() * stream_.Rows(), later = std::max<double>(area, level.rate / stream_.fps);
    const double first = std::min(later, std::max(area, level.rate / 172.0));
    return 384 * (position.nth ? later : first) / level.least_compression;
  }

 private:
  // With three temporal layers, every refresh frame then has the number of the first frame of layer 0. So a chain that
  // goes straight to one has no large gap in its numbers, at which WebKit's decoder would fail.
  static constexpr int kFrameNumberBits = 4;

  // How many of the first so many frames are references.
  uint32_t References(uint32_t frames) const { return stream_.period == 1 ? frames : (frames + 1) / 2; }

  void WriteParent(Position position, NalWriter& nal) const {
    const bool is_long_term = stream_.is_long_term && position.distance == position.nth;
    const uint32_t skipped = References(position.nth) - References(position.nth - position.distance) - 1;
    nal.Put(1, is_long_term || skipped);  // ref_pic_list_modification_flag_l0
    if (!is_long_term && !skipped) return;
    nal.PutUnsigned(is_long_term ? 2 : 0);        // modification_of_pic_nums_idc
    nal.PutUnsigned(is_long_term ? 0 : skipped);  // long_term_pic_num or abs_diff_pic_num_minus1
    nal.PutUnsigned(3);                           // the end of the list
  }

  // A row of table A-1. Its rate and sizes are in macroblocks.
  struct Level {
    int number, rate, largest, memory, least_compression;
  };

  int MostReferences() const { return References(stream_.period) + 2 * stream_.is_long_term; }

  // The lowest level from 2.1 on that has room for the pictures, their rate and their references.
  Level ChooseLevel() const {
    static constexpr Level kLevels[] = {{21, 19800, 792, 4752, 2},      {30, 40500, 1620, 8100, 2},
                                        {31, 108000, 3600, 18000, 4},   {32, 216000, 5120, 20480, 4},
                                        {41, 245760, 8192, 32768, 2},   {42, 522240, 8704, 34816, 2},
                                        {50, 589824, 22080, 110400, 2}, {51, 983040, 36864, 184320, 2}};
    const int area = stream_.Columns() * stream_.Rows(), side = std::max(stream_.Columns(), stream_.Rows());
    for (const Level& it : kLevels) {
      const bool fits = area <= it.largest && side * side <= 8 * it.largest && area * MostReferences() <= it.memory;
      if (fits && area * stream_.fps <= it.rate) return it;
    }
    return {52, 2073600, 36864, 184320, 2};
  }

  void WriteSequence(NalWriter nal) const {
    const int references = MostReferences();
    const int right = (16 * stream_.Columns() - stream_.width) / 2, bottom = (16 * stream_.Rows() - stream_.height) / 2;
    nal.Put(16, 100 << 8 | 0x0c);  // the High profile, with neither fields nor B slices
    nal.Put(8, ChooseLevel().number);
    nal.PutUnsigned(0);  // seq_parameter_set_id
    nal.PutUnsigned(1);  // chroma_format_idc
    nal.Put(4, 0b1100);  // samples of 8 bits, no bypass, and no scaling matrix
    nal.PutUnsigned(kFrameNumberBits - 4);
    nal.PutUnsigned(2);  // pic_order_cnt_type
    nal.PutUnsigned(references);
    nal.Put(1, stream_.period > 1);  // gaps_in_frame_num_value_allowed_flag
    nal.PutUnsigned(stream_.Columns() - 1);
    nal.PutUnsigned(stream_.Rows() - 1);
    nal.Put(2, 0b11);             // frame_mbs_only_flag, direct_8x8_inference_flag
    nal.Put(1, right || bottom);  // frame_cropping_flag
    if (right || bottom) {
      for (int offset : {0, right, 0, bottom}) nal.PutUnsigned(offset);
    }
    nal.Put(9, 0b1'00'1'101'0'1);  // a VUI, with an unspecified format, a limited range, and colours
    nal.Put(24, 0x010101);         // BT.709
    nal.Put(9, 0b00000'1'1'1'1);   // no timing, but restrictions, which leave vectors and sizes free
    nal.PutUnsigned(15);           // log2_max_mv_length_horizontal
    nal.PutUnsigned(15);           // log2_max_mv_length_vertical
    nal.PutUnsigned(0);            // max_num_reorder_frames
    nal.PutUnsigned(references);   // max_dec_frame_buffering
    nal.Finish();
  }

  void WritePicture(NalWriter nal) const {
    nal.Put(4, 0b1110);    // both sets have the number 0, and CABAC is on
    nal.Put(6, 0b111000);  // one slice group, one reference, and no weights
    nal.PutSigned(usual_qp_ - 26);
    nal.PutSigned(0);     // pic_init_qs_minus26
    nal.PutSigned(0);     // chroma_qp_index_offset
    nal.Put(5, 0b00010);  // default deblocking, free intra prediction, no redundancy, the 8x8 transform, and no matrix
    nal.PutSigned(0);     // second_chroma_qp_index_offset
    nal.Finish();
  }

  const Stream stream_;
  int usual_qp_ = 26;
  uint32_t keyframes_ = 0;
};

}  // namespace panorelay
