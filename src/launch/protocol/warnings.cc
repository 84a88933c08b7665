#include "launch/protocol/warnings.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <utility>

#include "format/process_facts.h"
#include "model/text.h"
#include "query/trace.h"

namespace laggard::launch {
namespace {

// When the network fails, no role answers.
constexpr size_t kMostHostsNamed = 8;

std::string place_name(uint32_t place) {
  return place < kStores ? fmt::format("store {}", place)
                         : fmt::format("aggregator {}", place - kStores);
}

uint32_t first_own_place(const wire::Launch& launch) {
  return launch.lasting_stores() ? kStores : 0;
}

std::string ranks_text(const tree::wire::Ranks& ranks) {
  const auto ranges = mapped(ranks.ranges(), [](const format::RankRange& range) {
    return to_text(RankRange{range.first(), range.count()});
  });
  return fmt::format("{}{}", fmt::join(ranges, ", "), ranks.more() ? " and more" : "");
}

}  // namespace

std::map<std::string, Warnings::Trouble> Warnings::troubles(const Supervisor& supervisor,
                                                            const std::string& advice) {
  const Prober& prober = *supervisor.prober();
  const wire::Assignment& assignment = supervisor.assignment();
  std::map<std::string, Trouble> found;
  for (uint32_t place = first_own_place(supervisor.launch()); place < place_count(assignment);
       ++place) {
    const wire::Place& holder = holder_of(assignment, place);
    if (found.size() == kMostHostsNamed) break;
    if (prober.silence_of(holder.address()) <= 2 * kProbe) continue;
    const std::string where = printable(holder.host().empty() ? holder.address() : holder.host());
    found.try_emplace(
        "host " + where,
        Trouble{fmt::format("{} on {} does not answer", place_name(place), where), ""});
  }
  const tree::wire::Status* root = prober.root();
  if (assignment.lost_its_log()) {
    return {
        {"saving",
         {"saving has stopped: the run was closed on the stores, or removed, or another has its "
          "name; rows wait in the rings",
          ""}}};
  }
  if (!root || root->saving_ms() * 1ms > 2 * kProbe) {
    std::string why = root ? "the stores take no record" : "no aggregator has two stores";
    if (!prober.store_problem().empty()) why += " (" + printable(prober.store_problem()) + ")";
    found["saving"] = {fmt::format("saving has stopped: {}; rows wait in the rings", why),
                       "saving has resumed"};
  } else if (root->has_header() && root->progress().silent() > 0) {
    found["ranks"] = {
        fmt::format("ranks {} cannot be heard; {}", ranks_text(root->progress().silent_ranks()),
                    advice.empty() ? "their rows wait in their rings. If their host is gone, "
                                     "`laggard gone` lets the run go on"
                                   : advice),
        "all ranks are heard again"};
  }
  return found;
}

std::vector<std::string> Warnings::review(const Supervisor& supervisor, const std::string& advice,
                                          net::Time now) {
  const wire::Assignment& assignment = supervisor.assignment();
  if (assignment.ended() || assignment.has_outcome() || !supervisor.prober()) return {};
  if (assignment.abandoned()) {
    if (std::exchange(told_of_abandoning_, true)) return {};
    return {"the run cannot be saved in time; keeping its last rows on disk"};
  }
  std::vector<std::string> due;
  const std::map<std::string, Trouble> found = troubles(supervisor, advice);
  for (const auto& [topic, trouble] : found) {
    Spell& spell = spells_.try_emplace(topic, Spell{now, {}}).first->second;
    if (spell.ends || now - spell.since < kWorthTelling) continue;
    spell.ends = trouble.ends;
    due.push_back(trouble.begins);
  }
  std::erase_if(spells_, [&](const auto& entry) {
    const auto& [topic, spell] = entry;
    // While nothing is saved, nothing is known about the ranks.
    if (found.contains(topic) || (topic == "ranks" && found.contains("saving"))) return false;
    if (spell.ends && !spell.ends->empty()) due.push_back(*spell.ends);
    return true;
  });
  add_moves(supervisor.launch(), due);
  add_gap(*supervisor.prober(), due);
  return due;
}

void Warnings::add_moves(const wire::Launch& launch, std::vector<std::string>& due) {
  for (uint32_t place = first_own_place(launch); place < place_count(launch.assignment());
       ++place) {
    const wire::Place& holder = holder_of(launch.assignment(), place);
    if (std::exchange(generations_[place], holder.generation()) == holder.generation()) continue;
    due.push_back(fmt::format("{} has moved to {}", place_name(place), printable(holder.host())));
  }
}

void Warnings::add_gap(const Prober& prober, std::vector<std::string>& due) {
  const tree::wire::Status* root = prober.root();
  if (!root || !root->has_last_gap() || !causes_of_gaps_.insert(root->last_gap().cause()).second) {
    return;
  }
  query::Gap gap;
  gap.cause = root->last_gap().cause();
  // Any other cause may last, and is told only once.
  const bool is_one_step = format::is_of_an_end(gap.cause) && root->last_gap().steps() == 1;
  const uint64_t step = root->last_gap().first_step();
  due.push_back(
      is_one_step ? fmt::format("step {} is lost: {}", step, gap.explanation())
                  : fmt::format("steps are being lost, from step {}: {}", step, gap.explanation()));
}

}  // namespace laggard::launch
