// Floats decide how stored bits are parsed, so every build and every thread must round them alike:
// as IEEE 754 does by default. CMakeLists.txt undoes the usual flags that change this, and a build
// with any other is refused here. Any thread.
#pragma once

#include <cfenv>
#include <cfloat>

#if defined(__FAST_MATH__) || __FINITE_MATH_ONLY__ || FLT_EVAL_METHOD != 0 || \
    (defined(__GCC_IEC_559) && __GCC_IEC_559 == 0)
#error "These compiler flags change floating point, so this build would misread traces"
#endif

namespace laggard::codec {

// Gives its thread the default rounding and subnormals while it lasts. A program or library that
// was linked with -ffast-math turns subnormals off for the whole process, Python included.
class PlainFloats {
 public:
  PlainFloats() {
    std::fegetenv(&before_);
    std::fesetenv(FE_DFL_ENV);
  }
  ~PlainFloats() { std::fesetenv(&before_); }
  PlainFloats(const PlainFloats&) = delete;
  PlainFloats& operator=(const PlainFloats&) = delete;

 private:
  std::fenv_t before_{};
};

}  // namespace laggard::codec
