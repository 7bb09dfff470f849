# How the crate libaom-sys builds libaom. .cargo/config.toml names this as CMake's toolchain file,
# which is the only way in that the crate leaves.
if(EXISTS "${CMAKE_SOURCE_DIR}/aom/aomcx.h")
  # The crate asks for a debug build outside --release, which encodes ten times as slowly.
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
  # Leaving out what a live 8-bit encoder never uses shortens the build.
  set(CONFIG_REALTIME_ONLY 1 CACHE STRING "")
  set(CONFIG_AV1_HIGHBITDEPTH 0 CACHE STRING "")
  set(CONFIG_LIBYUV 0 CACHE STRING "")
  set(CONFIG_WEBM_IO 0 CACHE STRING "")
endif()
