#include "codec/decode/v2/waits.h"

#include "codec/decode/frozen/corrections.h"
#include "codec/decode/v2/outsiders.h"

namespace laggard::codec {
namespace {

// Variances that the delays do not explain, in squared units: of any work through an era, of a
// wait through an era, and of a wait in each window. Then that of an offset, in squared steps.
constexpr float kLeastSteadyWork = 0.012F;
constexpr float kSteadyWait = 0.01F;
constexpr float kWaitNoise = 0.033F;
constexpr float kOffsetNoise = 0.05F;
// How much the steady errors of earlier phases count, now that their offsets are known.
constexpr float kSteadyKept = 0.83F;
constexpr float kSteadyOfNoise = 0.15F;
// Corrections reveal up to this share of a wait's noise, and half of that where the noise's squared
// variance is the second.
constexpr float kMostRevealed = 0.8F;
constexpr float kHalfRevealing = 0.23F;
constexpr float kLeastRevealing = 0.15F;  // A smaller variance is left as it is.
// Sets how far past its bound a corrected value tends to lie.
constexpr float kTailOfNoise = 1.25F;

struct PhaseModel : OutsiderModel {
  float steady_share = 0;  // Of its wait's variance.
};

struct Coders {
  WaitSymbols symbols;
  NumberModel step = {}, latency = {};
};

// Kept from tile to tile.
struct Memory {
  Clocks clocks;
  Partners partners;
  Lines strips, lines;
  std::array<Symbols, kMaxBlockWindows> corrections;
};
thread_local Memory kept;

float code_sixteenths(Channel& channel, NumberModel& model, int sixteenths, float unit_ns) {
  return unit_ns / 16 * static_cast<float>(channel.number(model, sixteenths, kMaxSixteenths));
}

// Codes one wait in one era, once the ranks have arrived.
class EraWaitCoder {
 public:
  EraWaitCoder(const Pass& pass, const Phase& phase, Grain grain, PhaseModel& model, Coders& coders,
               WaitChoices& choices, Output* out)
      : pass_(pass),
        model_(model),
        coders_(coders),
        choices_(choices),
        grain_(grain),
        wait_{phase, clocks_},
        unit_ns_(pass.tile.frame.region(phase.wait).unit_ns),
        later_(phase.softness_units() * unit_ns_) {
    for (size_t lane = 0; lane < usual_; ++lane) {
      const LineFacts& line = pass.tile.frame.line(clocks_.windows[lane], phase.wait);
      wait_.live.add(lane, line.live());
      reach_ns_[lane] =
          0.5F * static_cast<float>(wait_.lattices.emplace_back(line, grain).length_ns());
      if (line.live()) live_.add(lane, WaitSymbols::level_of(reach_ns_[lane] * reach_ns_[lane]));
      memory_.corrections[lane].clear();
    }
    const auto wanted = [&](size_t window) { return out->wants(window, phase.wait); };
    if (out && std::ranges::any_of(clocks_.windows, wanted)) out_ = out;
    if (out_) memory_.strips.reshape(pass.ranks(), length_);
  }

  void code(bool last) {
    const Strip waits = clocks_.meet(memory_.partners, later_);
    if (!wait_.live.empty()) {
      const WaitPlan plan = choices_.begin_wait(wait_);
      step_ns_ = code_sixteenths(pass_.channel, coders_.step, plan.step, unit_ns_) + unit_ns_ / 16;
      find_shifts(waits, plan);
      OutsiderCoder outsiders(model_, clocks_, coders_.symbols, shifts_ns_, later_, unit_ns_,
                              step_ns_);
      vectorized([&] {
        for (uint32_t rank = 0; rank < pass_.ranks(); ++rank) code_rank(rank, outsiders);
      });
    }
    if (out_) write_out();
    if (last) return;
    if (!wait_.live.empty()) return clocks_.leave(memory_.partners, later_, wait_.live);
    std::swap(clocks_.arrivals, clocks_.ends);
  }

 private:
  // Each window's prediction is moved to the tile's known mean. On the graph much of that mean is
  // due to outsiders, so only its changes count.
  void find_shifts(const Strip& waits, const WaitPlan& plan) {
    float mean_ns = 0;
    for (const size_t lane : wait_.live.list()) {
      shifts_ns_[lane] =
          pass_.tile.mean_ns(clocks_.windows[lane], wait_.phase.wait) - waits[lane] / pass_.ranks();
      mean_ns += shifts_ns_[lane];
    }
    shifts_ns_[usual_] = mean_ns /= wait_.live.count();
    if (!on_graph(wait_.phase)) return;
    const float outside_ns =
        mean_ns - code_sixteenths(pass_.channel, coders_.latency, plan.latency, unit_ns_);
    for (size_t lane = 0; lane <= usual_; ++lane)
      shifts_ns_[lane] -= outside_ns * clocks_.gains[lane];
  }

  void code_rank(uint32_t rank, OutsiderCoder& outsiders) {
    Clocks::Rank& own = clocks_.ranks[rank];
    for_strip(length_,
              [this, end = clocks_.ends[rank], arrival = clocks_.arrivals[rank]](size_t lane) {
                predicted_[lane] = end[lane] - arrival[lane] + shifts_ns_[lane];
              });
    WaitError error = delays_.difference(own.leader, rank);
    delays_.add_estimate(error.terms, predicted_.data());

    const bool open = memory_.partners.open(rank);
    const float steady =
        (model_.steady_share * error.variance + kSteadyWait * unit_ns_ * unit_ns_) /
        (step_ns_ * step_ns_);
    int64_t offset = writing_ ? choices_.wait_offset(rank, predicted_, open) : 0;
    own.outsider_leads = false;
    offset = open ? outsiders.code_offset(rank, offset, steady, predicted_)
                  : coders_.symbols.code_offset(offset, steady);
    if (own.outsider_leads) {
      error = delays_.difference(clocks_.outsider_of(rank), rank);
    } else if (offset != 0) {
      for_strip(length_, [this, offset_ns = static_cast<float>(offset) * step_ns_](size_t lane) {
        surprises_[lane] = offset_ns * clocks_.gains[lane];
        predicted_[lane] += surprises_[lane];
      });
      delays_.learn(error, model_.steady_share / ((steady + kOffsetNoise) * step_ns_ * step_ns_),
                    surprises_);
    }
    code_corrections(rank, error);
    if (!out_) return;
    for_strip(length_,
              [this, kept = memory_.strips[rank]](size_t lane) { kept[lane] = predicted_[lane]; });
  }

  void code_corrections(uint32_t rank, const WaitError& error) {
    const float square_unit = unit_ns_ * unit_ns_;
    const float variance = (1 - model_.steady_share) * error.variance + kWaitNoise * square_unit;
    if (writing_) choices_.wait_corrections(rank, predicted_, corrections_);
    coders_.symbols.code_corrections(live_, WaitSymbols::level_of(variance),
                                     WaitSymbols::level_of(square_unit),
                                     predicted_[usual_] < unit_ns_, corrections_);
    const float precision = 1 / (error.variance + kWaitNoise * square_unit);
    if (!corrections_.lanes.empty()) {
      for_strip(length_, [this](size_t lane) { surprises_[lane] = 0; });
      const float beyond_ns =
          lesser(variance / (unit_ns_ + kTailOfNoise * std::sqrt(variance)), unit_ns_);
      corrections_.lanes.for_each([&](size_t lane) {
        const auto strides = static_cast<float>(corrections_.strides[lane]);
        surprises_[lane] =
            std::copysign((2 * std::abs(strides) - 1) * reach_ns_[lane] + beyond_ns, strides);
        if (out_) memory_.corrections[lane].push_back({rank, corrections_.strides[lane]});
      });
      delays_.learn(error, precision, surprises_);
    }
    const float size = variance / square_unit;
    if (!(size > kLeastRevealing)) return;
    delays_.narrow(error,
                   precision * (kMostRevealed * size * size / (size * size + kHalfRevealing)));
  }

  void write_out() {
    strips_to_lines(memory_.strips, pass_.ranks(), usual_, memory_.lines);
    for (size_t lane = 0; lane < usual_; ++lane) {
      if (!wait_.live.has(lane)) std::ranges::fill(memory_.lines[lane], 0);
      write_line(pass_.tile, clocks_.windows[lane], wait_.phase.wait, grain_, memory_.lines[lane],
                 memory_.corrections[lane], *out_);
    }
  }

  Strip reach_ns_{};  // Half a stride.
  Strip shifts_ns_{};
  Strip predicted_{}, surprises_{};  // Of the rank in hand.
  const Pass& pass_;
  PhaseModel& model_;
  Coders& coders_;
  WaitChoices& choices_;
  Output* out_ = nullptr;  // Null unless one of its lines is wanted.
  Grain grain_;
  Memory& memory_ = kept;
  Clocks& clocks_ = memory_.clocks;
  Delays& delays_ = clocks_.delays;
  const size_t usual_ = clocks_.usual();
  const size_t length_ = clocks_.length();
  const bool writing_ = pass_.channel.writing();
  EraWait wait_;
  const float unit_ns_;
  const Later later_;
  float step_ns_ = 0;
  LiveLanes live_;
  Corrections corrections_{};  // Of the rank in hand.
};

std::vector<PhaseModel> code_models(const Pass& pass, std::span<const Phase> phases,
                                    std::span<const PhaseWork> works, WaitChoices& choices) {
  std::vector<PhaseModel> models(phases.size());
  NumberModel steady_model, noise_model;
  float steady = 0;
  float earlier = 0;
  for (size_t index = 0; index < phases.size(); ++index) {
    const float unit_ns = pass.tile.frame.region(phases[index].wait).unit_ns;
    const WorkErrors errors = choices.work_errors(phases[index], *works[index].work);
    const float steady_ns = code_sixteenths(pass.channel, steady_model, errors.steady, unit_ns);
    const float noise_ns = code_sixteenths(pass.channel, noise_model, errors.noise, unit_ns);
    const float own_steady = steady_ns * steady_ns + kLeastSteadyWork * unit_ns * unit_ns;
    PhaseModel& model = models[index];
    model.work_variance = own_steady + noise_ns * noise_ns;
    model.earlier_variance = earlier;
    steady = kSteadyKept * steady + own_steady + kSteadyOfNoise * noise_ns * noise_ns;
    earlier += model.work_variance;
    model.steady_share = steady / earlier;
    model.surprises.resize(pass.ranks());
    if (phases[index].waits_for_all(pass.ranks())) steady = earlier = 0;
  }
  return models;
}

}  // namespace

void code_waits(const Pass& pass, const Causes& causes, std::span<const PhaseWork> works,
                WaitChoices& choices, Output* out) {
  const std::vector<Phase>& phases = causes.phases;
  if (phases.empty()) return;
  std::vector<PhaseModel> models = code_models(pass, phases, works, choices);
  Coders coders{WaitSymbols(pass.channel)};
  for (size_t era = 0; era < pass.factors.eras().size(); ++era) {
    kept.clocks.begin_era(pass.ranks(), pass.factors.eras()[era].list());
    for (size_t index = 0; index < phases.size(); ++index) {
      kept.clocks.arrive(*works[index].work, models[index].work_variance);
      kept.partners.find(phases[index], index, causes.graph, era, pass.ranks());
      EraWaitCoder(pass, phases[index], works[index].grain, models[index], coders, choices, out)
          .code(index + 1 == phases.size());
      if (is_complete(out)) return;
    }
  }
}

}  // namespace laggard::codec
