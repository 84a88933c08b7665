#include "codec/decode/frozen/wavelet.h"

#include <gtest/gtest.h>

#include "support/codec_blocks.h"

namespace laggard::codec {
namespace {

TEST(Wavelet, InvertsAtEveryLength) {
  for (const Wavelet wavelet : {Wavelet::kHaar, Wavelet::kCdf97, Wavelet::kNone}) {
    for (size_t length = 1; length < 140; ++length) {
      std::vector<float> line(length);
      std::vector<float> scratch(length);
      for (size_t i = 0; i < length; ++i) line[i] = draw(100, length, i);
      transform(wavelet, line, scratch);
      invert(wavelet, line, scratch);
      for (size_t i = 0; i < length; ++i) ASSERT_NEAR(line[i], draw(100, length, i), 0.01);
    }
  }
}

TEST(Wavelet, GathersALevelLineInOneCoefficient) {
  for (const Wavelet wavelet : {Wavelet::kHaar, Wavelet::kCdf97}) {
    std::vector<float> line(64, 1);
    std::vector<float> scratch(64);
    transform(wavelet, line, scratch);
    for (size_t i = 0; i < line.size(); ++i) EXPECT_NEAR(line[i], i == 0 ? 8 : 0, 1e-4);
  }
}

}  // namespace
}  // namespace laggard::codec
