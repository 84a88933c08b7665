#include "codec/lanes.h"

namespace laggard::codec {

InstructionSet best_instruction_set() {
#ifdef __x86_64__
  __builtin_cpu_init();
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) {
    return InstructionSet::kBaseline;
  }
  const bool wide = __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") &&
                    __builtin_cpu_supports("avx512vl");
  return wide ? InstructionSet::kAvx512 : InstructionSet::kAvx2;
#else
  return InstructionSet::kBaseline;
#endif
}

std::atomic<InstructionSet> instruction_set = best_instruction_set();

float sum(ConstLine line) {
  return sum_lanes(line.size(), [=](size_t i) { return line[i]; });
}

// Such floats are in the order of their bits, and integers vectorise in any order.
float least_of(ConstLine line) {
  return vectorized([=] {
    int32_t least = INT32_MAX;
#pragma omp simd reduction(min : least)
    for (size_t i = 0; i < line.size(); ++i)
      least = std::min(least, std::bit_cast<int32_t>(line[i]));
    return std::bit_cast<float>(least);
  });
}

float dot(ConstLine a, ConstLine b) {
  return sum_lanes(a.size(), [=](size_t i) { return a[i] * b[i]; });
}

void add_scaled(Line to, float factor, ConstLine from) {
  for_lanes(to.size(), [=](size_t i) { to[i] += factor * from[i]; });
}

void add_terms(Line to, std::span<const ScaledLine> terms) {
  for (; terms.size() >= 4; terms = terms.subspan(4)) {
    for_lanes(to.size(), [=, a = terms[0], b = terms[1], c = terms[2], d = terms[3]](size_t i) {
      to[i] = to[i] + a.factor * a.line[i] + b.factor * b.line[i] + c.factor * c.line[i] +
              d.factor * d.line[i];
    });
  }
  for (const ScaledLine& term : terms) add_scaled(to, term.factor, term.line);
}

}  // namespace laggard::codec
