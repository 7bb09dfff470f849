// An H.264 encoder for tiles: one slice and one reference a frame, one quantiser a row, and dyadic temporal layers.
// src/codec/own_h264.rs calls the functions at the end. journal/own-h264-encoder.md says what each part gains.
#include "deblock.h"
#include "headers.h"
#include "slice.h"

namespace panorelay {

class Encoder {
 public:
  explicit Encoder(const Stream& stream)
      : stream_(stream),
        columns_(stream.Columns()),
        rows_(stream.Rows()),
        headers_(stream),
        motion_(columns_ * rows_, Vector{}),
        weights_(rows_, 1),
        qp_offsets_(rows_, 0) {}

  // Says how much the error of each row of macroblocks counts. The worth of a bit doubles in 3 steps of the quantiser.
  void WeighRows(const float* weights) {
    weights_.assign(weights, weights + rows_);
    for (int row = 0; row < rows_; row++) qp_offsets_[row] = -3 * log2f(weights[row]);
  }

  // Returns the unit, which lasts until this thread's next. Sets `mse` unless that is null.
  const std::vector<uint8_t>& Encode(const uint8_t* samples, Position position, float qp, double* mse) {
    thread_local Workspace workspace;
    const Source source = {samples, stream_.width, stream_.height};
    const bool is_reference = headers_.IsReference(position);
    Frame& frame = workspace.frame;
    frame.Resize(columns_, rows_);
    // Only fine noise breaks the standard's limits. A step saves it 64 bits a macroblock, and far more at first.
    for (double excess; (excess = CodeUnit(source, position, qp, workspace)) > 0 && qp < 51;) {
      qp = std::max(qp, 1.0f) + 1 + std::min(excess / 160, 4.0);
    }

    if (is_reference || mse) {
      Deblocker deblocker(frame);
      for (int row = 0; row < rows_; row++) {
        workspace.ForRow(row, [&](const Place& place, Macroblock& own) { deblocker.Filter(place, own); });
      }
    }
    if (mse) *mse = frame.MeanSquaredError(source, weights_.data());
    if (is_reference) {
      frame.FillMargin();
      std::swap(frame, Slot(position.nth));
    }
    return workspace.unit;
  }

 private:
  // The most bits that a macroblock may have (A.3.1), less a few that the arithmetic coder may count to the next.
  static constexpr int kMostMacroblockBits = 3200 - 16;

  // What a frame needs only while it is coded. A thread's encoders share one, which so stays in its cache.
  struct Workspace {
    Frame frame;
    // With a row of absent ones above, and one before each row.
    std::vector<Macroblock> macroblocks;
    std::vector<uint8_t> data, unit;
    int columns, rows;
    size_t largest_macroblock_bits;

    void Prepare(int new_columns, int new_rows) {
      columns = new_columns;
      rows = new_rows;
      largest_macroblock_bits = 0;
      macroblocks.resize(std::max<size_t>(macroblocks.size(), (columns + 1) * (rows + 1)));
      std::fill_n(macroblocks.begin(), columns + 1, Macroblock{});
      for (int row = 1; row <= rows; row++) macroblocks[row * (columns + 1)] = {};
    }

    template <typename Visit>
    void ForRow(int row, Visit visit) {
      Macroblock* own = &macroblocks[(row + 1) * (columns + 1) + 1];
      for (int column = 0; column < columns; column++, own++) visit({column, row, own - 1, own - columns - 1}, *own);
    }
  };

  // Where the `nth` frame is kept: in one place for each temporal layer, and another for a long-lived keyframe.
  Frame& Slot(uint32_t nth) {
    return nth || !stream_.is_long_term ? layers_[__builtin_ctz(nth | stream_.period)] : keyframe_;
  }

  Quality QualityOf(Position position, float qp, int row, int last_qp) const {
    const float wanted_qp = std::clamp(qp + qp_offsets_[row], 1.0f, 51.0f);
    Quality quality(wanted_qp, position.nth == 0, position.nth % stream_.period == 0, last_qp);
    // A still tile pays for its detail only once.
    quality.is_as_drawn = !stream_.is_long_term;
    return quality;
  }

  // Returns by how many bits a macroblock it exceeds the limit for one, or that for a frame.
  double CodeUnit(const Source& source, Position position, float qp, Workspace& workspace) {
    const int slice_qp = QualityOf(position, qp, 0, Quality::kNoQp).qp;
    workspace.Prepare(columns_, rows_);
    const size_t length = CodeSlice(source, position, qp, slice_qp, workspace);
    std::vector<uint8_t>& unit = workspace.unit;
    unit.clear();
    if (!position.nth) headers_.WriteParameterSets(std::min(slice_qp + 6, 51), unit);
    headers_.BeginSlice(position, slice_qp, unit).Finish(workspace.data.data(), length);
    return std::max(8 * (unit.size() - headers_.MostBytes(position)) / (columns_ * rows_),
                    double(workspace.largest_macroblock_bits) - kMostMacroblockBits);
  }

  size_t CodeSlice(const Source& source, Position position, float qp, int slice_qp, Workspace& workspace) {
    // A level has under 64 bins, a bin takes at most 6 bits, and a macroblock has 384 levels and little else.
    const size_t kMostMacroblockBytes = 32 << 10;
    std::vector<uint8_t>& data = workspace.data;
    data.resize(std::max(data.size(), kMostMacroblockBytes));
    Syntax syntax(position.nth == 0, slice_qp, data.data());
    const Frame* reference = position.nth ? &Slot(position.nth - position.distance) : nullptr;
    for (int at = 0; reference && at < 2 * columns_; at++) reference->Prefetch(at % columns_, at / columns_);
    // Motion is remembered as that over the lowest temporal layer's interval.
    const int scale = stream_.period / Clamped(position.distance, 1, stream_.period);
    const auto hint = [shift = __builtin_ctz(scale)](Vector it) { return Vector(it.right >> shift, it.down >> shift); };
    for (int row = 0; row < rows_; row++) {
      const Quality quality = QualityOf(position, qp, row, syntax.qp);
      syntax.qp = quality.qp;
      SliceCoder coder(syntax, quality, workspace.frame, reference, columns_, rows_);
      workspace.ForRow(row, [&](const Place& place, Macroblock& own) {
        if (syntax.cabac.Length() + kMostMacroblockBytes > data.size()) {
          data.resize(2 * data.size());
          syntax.cabac.MoveTo(data.data());
        }
        if (place.column || place.row) syntax.cabac.Continue();
        const size_t first_bit = syntax.cabac.Bits();
        if (reference) {
          Vector* motion = &motion_[place.row * columns_ + place.column];
          const Vector hints[2] = {hint(*motion), hint(motion[place.row + 1 < rows_ ? columns_ : 0])};
          const Vector found = coder.CodePredicted(source, place, hints, own);
          *motion = {found.right * scale, found.down * scale};
        } else {
          coder.CodeIntra(source, place, own);
        }
        workspace.largest_macroblock_bits = std::max(workspace.largest_macroblock_bits, syntax.cabac.Bits() - first_bit);
      });
    }
    return syntax.cabac.Finish();
  }

  const Stream stream_;
  const int columns_, rows_;
  Headers headers_;
  Frame layers_[5], keyframe_;
  std::vector<Vector> motion_;
  // For each row of macroblocks.
  std::vector<float> weights_, qp_offsets_;
};

}  // namespace panorelay

using panorelay::Encoder;

extern "C" {

Encoder* panorelay_h264_new(const panorelay::Stream* stream) noexcept { return new Encoder(*stream); }

void panorelay_h264_delete(Encoder* encoder) noexcept { delete encoder; }

void panorelay_h264_weigh_rows(Encoder* encoder, const float* weights) noexcept { encoder->WeighRows(weights); }

const uint8_t* panorelay_h264_encode(Encoder* encoder, const uint8_t* samples, uint32_t nth, uint32_t distance,
                                     float qp, double* mse, size_t* length) noexcept {
  const std::vector<uint8_t>& unit = encoder->Encode(samples, {nth, distance}, qp, mse);
  *length = unit.size();
  return unit.data();
}
}
