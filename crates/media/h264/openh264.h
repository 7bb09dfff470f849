// What the encoder borrows from OpenH264: the standard's tables, and assembly for interpolation and deblocking.
// Its crate exports no headers, so these repeat the declarations of the version that Cargo.toml pins.
#pragma once

#include <cstdint>

struct TagMcFunc {
  void* unused[4];
  void (*luma)(const uint8_t* from, int32_t from_stride, uint8_t* to, int32_t to_stride, int16_t right, int16_t down,
               int32_t width, int32_t height);
  void* average;
};

namespace WelsCommon {
void InitMcFunc(TagMcFunc* functions, uint32_t cpu_features);
extern const uint8_t g_kuiChromaQpTable[52];
extern const uint8_t g_kuiCabacRangeLps[64][4];
extern const int8_t g_kiCabacGlobalContextIdx[460][4][2];
extern const uint8_t g_kuiStateTransTable[64][2];
}  // namespace WelsCommon

extern "C" {
uint32_t WelsCPUFeatureDetect(int32_t* processors);
// `V` filters down, across a horizontal edge. `Eq4` is for the strength 4.
void DeblockLumaLt4V_ssse3(uint8_t* samples, int32_t stride, int32_t alpha, int32_t beta, int8_t* limits);
void DeblockLumaLt4H_ssse3(uint8_t* samples, int32_t stride, int32_t alpha, int32_t beta, int8_t* limits);
void DeblockLumaEq4V_ssse3(uint8_t* samples, int32_t stride, int32_t alpha, int32_t beta);
void DeblockLumaEq4H_ssse3(uint8_t* samples, int32_t stride, int32_t alpha, int32_t beta);
void DeblockChromaLt4V_ssse3(uint8_t* blue, uint8_t* red, int32_t stride, int32_t alpha, int32_t beta, int8_t* limits);
void DeblockChromaLt4H_ssse3(uint8_t* blue, uint8_t* red, int32_t stride, int32_t alpha, int32_t beta, int8_t* limits);
void DeblockChromaEq4V_ssse3(uint8_t* blue, uint8_t* red, int32_t stride, int32_t alpha, int32_t beta);
void DeblockChromaEq4H_ssse3(uint8_t* blue, uint8_t* red, int32_t stride, int32_t alpha, int32_t beta);
}
