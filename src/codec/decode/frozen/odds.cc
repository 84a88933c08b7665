#include "codec/decode/frozen/odds.h"

namespace laggard::codec {
namespace {

constexpr float kCurvature =
    0.35F;  // Half of ln 2: logits are in bits, and two estimates are added.
// How much certainty outlives a lesson, and the first one after loosen().
constexpr float kKept = 0.75F;
constexpr float kKeptWhenLoosened = 0.1F;
constexpr float kMostWeight = 16;

}  // namespace

void Odds::weigh(const Hints& hints, size_t first, Line logits) const {
  std::array<ScaledLine, Hints::kMost> terms;
  for (size_t hint = 0; hint < hints.count(); ++hint) terms[hint] = {weights_[hint], hints[hint]};
  add_terms(logits, std::span(terms).subspan(first, hints.count() - first));
}

void Odds::learn(const Hints& hints, Line logits, Line outcomes, Line scratch) {
  const Line spread = logits;
  const Line surprise = outcomes;
  // A surprise also counts as evidence, which damps the step where the weights are far off.
  for_lanes(logits.size(), [=](size_t i) {
    const float chance = chance_of(logits[i]);
    surprise[i] = outcomes[i] - chance;
    spread[i] = kCurvature * (chance * (1 - chance) + surprise[i] * surprise[i]);
  });
  const float kept = lessons_ == 1 ? kKeptWhenLoosened : kKept;
  const size_t count = hints.count();
  SquareMatrix system(count);
  std::vector<float> gradient(count);
  for (size_t a = 0; a < count; ++a) {
    const ConstLine hint = hints[a];
    gradient[a] = dot(hint, surprise);
    fill(scratch, [=](size_t i) { return hint[i] * spread[i]; });
    for (size_t b = 0; b <= a; ++b) {
      certainty_(a, b) = certainty_(a, b) * kept + dot(scratch, hints[b]);
      system(a, b) = system(b, a) = certainty_(a, b);
    }
    system(a, a) += 1;  // A hint that never varies keeps its weight.
  }
  const std::vector<float> step = solve(std::move(system), std::move(gradient));
  for (size_t a = 0; a < count; ++a)
    weights_[a] = between(weights_[a] + step[a], -kMostWeight, kMostWeight);
}

}  // namespace laggard::codec
