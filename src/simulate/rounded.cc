#include "simulate/rounded.h"

#include "model/time_unit.h"
#include "simulate/random.h"

namespace laggard::simulate {
namespace {

class Rounded : public Pattern {
 public:
  explicit Rounded(std::unique_ptr<Pattern> exact)
      : Pattern(exact->steps(), exact->ranks(), exact->regions()), exact_(std::move(exact)) {
    counts = exact_->counts;
    step_ns = exact_->step_ns;
    step_unit_ns_ = unit_of_step(step_ns);
  }

  void list_planted(const std::function<void(const PlantedEvent&)>& take) const override {
    exact_->list_planted(take);
  }

  void read(uint64_t step, RankRange ranks, std::span<int64_t> rows) const override {
    exact_->read(step, ranks, rows);
    const Draws draws = draws_.branch(step);
    uint32_t place = ranks.first * regions_.size();
    for (int64_t& ns : rows) ns = rounded(ns, draws, place++);
  }

  void read_lines(uint64_t step, RankRange ranks, const TakeLine& take) const override {
    const Draws draws = draws_.branch(step);
    std::vector<int64_t> own(ranks.count);
    exact_->read_lines(step, ranks, [&](size_t region, std::span<const int64_t> line) {
      for (uint32_t i = 0; i < ranks.count; ++i)
        own[i] = rounded(line[i], draws, (ranks.first + i) * regions_.size() + region);
      take(region, own);
    });
  }

 private:
  int64_t rounded(int64_t ns, Draws draws, uint32_t place) const {
    const uint32_t unit_ns = unit_of_value(ns, step_unit_ns_);
    return (ns + draws.below(place, unit_ns)) / unit_ns * unit_ns;
  }

  std::unique_ptr<Pattern> exact_;
  uint32_t step_unit_ns_ = 1;
  Draws draws_{0};
};

}  // namespace

std::unique_ptr<Pattern> in_recorders_units(std::unique_ptr<Pattern> pattern) {
  return std::make_unique<Rounded>(std::move(pattern));
}

}  // namespace laggard::simulate
