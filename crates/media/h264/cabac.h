// The arithmetic coder (H.264, 9.3), and what its decisions would cost.
#pragma once

#include "blocks.h"
#include "openh264.h"

namespace panorelay {

class Cabac {
 public:
  // Other frames start with the contexts of `cabac_init_idc` 0, which beat the other two sets.
  Cabac(bool is_keyframe, int qp, uint8_t* output) : tables_(Tables::Get()), start_(output), end_(output) {
    std::copy_n(tables_.initial[!is_keyframe][qp], kContexts, states_);
  }

  float Bits(int context, bool bin) const { return tables_.bits[states_[context] ^ bin]; }

  __attribute__((always_inline)) void Put(int context, bool bin) {
    const unsigned state = states_[context], rare_range = tables_.rare_ranges[state] >> (range_ >> 3 & 24) & 255;
    const unsigned usual_range = range_ - rare_range, is_rare = (state ^ bin) & 1;
    states_[context] = tables_.next[state][bin];
    low_ += usual_range & -is_rare;
    range_ = __builtin_expect_with_probability(is_rare, 1, 0.5) ? rare_range : usual_range;
    Renormalise();
  }

  void PutBypass(bool bin) {
    low_ = 2 * low_ + (range_ & -unsigned(bin));
    if (++pending_ >= kBatchBits) Emit(kBatchBits);
  }

  void PutExpGolomb(unsigned value, int order) {
    for (; value >= 1u << order; value -= 1u << order++) PutBypass(true);
    PutBypass(false);
    while (order--) PutBypass(value >> order & 1);
  }

  // Says that another macroblock follows.
  void Continue() {
    range_ -= 2;
    Renormalise();
  }

  // Ends the slice, with its stop bit. Returns its length.
  size_t Finish() {
    low_ = (low_ + range_ - 2) << 7 | 1 << 7;
    for (pending_ += 7; pending_ >= 8;) Emit(8);
    // Three bits are left to write, of which the last is the stop bit.
    const int bytes = (pending_ + 3 + 7) / 8;
    low_ <<= 8 * bytes - pending_;
    pending_ = 8 * bytes;
    Emit(pending_);
    return Length();
  }

  size_t Length() const { return end_ - start_; }

  // With those that have yet to be written.
  size_t Bits() const { return 8 * Length() + (pending_ + 1); }

  // Goes on in a copy of what it has written.
  void MoveTo(uint8_t* output) {
    end_ = output + Length();
    start_ = output;
  }

 private:
  static constexpr int kContexts = 460, kBatchBits = 32;

  // A state is twice the standard's, plus the more probable symbol.
  struct Tables {
    uint8_t initial[2][52][kContexts], next[128][2];
    // A byte for each quarter of the range.
    uint32_t rare_ranges[128];
    // For a state whose last bit says whether the symbol is the less probable.
    float bits[128];

    Tables() {
      for (int state = 0; state < 128; state++) {
        const int index = state >> 1, usual = state & 1;
        next[state][usual] = 2 * WelsCommon::g_kuiStateTransTable[index][1] + usual;
        next[state][!usual] = 2 * WelsCommon::g_kuiStateTransTable[index][0] + (index ? usual : !usual);
        memcpy(&rare_ranges[state], WelsCommon::g_kuiCabacRangeLps[index], 4);
        const float rare = 0.5f * powf(0.0375f, index / 63.0f);
        bits[state] = -log2f(state & 1 ? rare : 1 - rare);
      }
      for (int model = 0; model < 2; model++) {
        for (int qp = 0; qp < 52; qp++) {
          for (int context = 0; context < kContexts; context++) {
            const int8_t* line = WelsCommon::g_kiCabacGlobalContextIdx[context][model];
            const int state = Clamped((line[0] * qp >> 4) + line[1], 1, 126);
            initial[model][qp][context] = state < 64 ? 2 * (63 - state) : 2 * (state - 64) + 1;
          }
        }
      }
    }

    static const Tables& Get() {
      static const Tables tables;
      return tables;
    }
  };

  void Renormalise() {
    const int shift = __builtin_clz(range_) - 23;
    range_ <<= shift;
    low_ <<= shift;
    if ((pending_ += shift) >= kBatchBits) Emit(kBatchBits);
  }

  // Writes the oldest pending bits, which are whole bytes, and adds their carry to what is already written.
  __attribute__((noinline)) void Emit(int bits) {
    pending_ -= bits;
    const uint64_t batch = low_ >> (pending_ + 10);
    low_ -= batch << (pending_ + 10);
    if (batch >> bits) {
      for (uint8_t* byte = end_ - 1; ++*byte == 0;) byte--;
    }
    while (bits) *end_++ = batch >> (bits -= 8);
  }

  const Tables& tables_;
  uint8_t *start_, *end_;
  uint64_t low_ = 0;
  unsigned range_ = 510;
  // How many bits of `low_` lie above the standard's ten. The very first is never written.
  int pending_ = -1;
  // A compiler must assume that a byte overlaps everything else, so these are wider.
  uint16_t states_[kContexts];
};

}  // namespace panorelay
