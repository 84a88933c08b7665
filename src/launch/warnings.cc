#include "launch/warnings.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <utility>

#include "model/text.h"
#include "query/trace.h"

namespace laggard::launch {
namespace {

std::string seat_name(uint32_t seat) {
  return seat < kStores ? fmt::format("store {}", seat)
                        : fmt::format("aggregator {}", seat - kStores);
}

const wire::Seat& holder_of(const wire::Seating& seating, uint32_t seat) {
  return seat < kStores ? seating.stores(seat) : seating.aggregators(seat - kStores);
}

uint32_t first_own_seat(const wire::Launch& launch) { return launch.lasting_stores() ? kStores : 0; }

std::string ranks_text(const tree::wire::Ranks& ranks) {
  std::vector<std::string> ranges;
  for (const format::RankRange& range : ranks.ranges()) {
    ranges.push_back(to_text(RankRange{range.first(), range.count()}));
  }
  return fmt::format("{}{}", fmt::join(ranges, ", "), ranks.more() ? " and more" : "");
}

}  // namespace

std::map<std::string, Warnings::Trouble> Warnings::troubles(const Supervisor& supervisor,
                                                            const std::string& advice) {
  const Lookout& lookout = *supervisor.lookout();
  const wire::Seating& seating = supervisor.seating();
  std::map<std::string, Trouble> found;
  for (uint32_t seat = first_own_seat(supervisor.launch()); seat < seat_count(seating); ++seat) {
    const wire::Seat& holder = holder_of(seating, seat);
    if (lookout.silence_of(holder.address()) <= 2 * kProbe) continue;
    const std::string place = printable(holder.host().empty() ? holder.address() : holder.host());
    found.try_emplace(
        "host " + place,
        Trouble{fmt::format("{} on {} does not answer", seat_name(seat), place), ""});
  }
  const tree::wire::Status* root = lookout.root();
  if (!root || root->saving_ms() * 1ms > 2 * kProbe) {
    std::string why = root ? "the stores take no record" : "no aggregator has two stores";
    if (!lookout.store_problem().empty()) why += " (" + printable(lookout.store_problem()) + ")";
    found["saving"] = {fmt::format("saving has stopped: {}; rows wait in the rings", why),
                       "saving has resumed"};
  } else if (root->has_header() && root->progress().silent() > 0) {
    found["ranks"] = {
        fmt::format("ranks {} cannot be heard; {}", ranks_text(root->progress().holding()),
                    advice.empty() ? "their rows wait in their rings" : advice),
        "all ranks are heard again"};
  }
  return found;
}

std::vector<std::string> Warnings::review(const Supervisor& supervisor, const std::string& advice,
                                          net::Time now) {
  const wire::Seating& seating = supervisor.seating();
  if (seating.ended() || !supervisor.lookout()) return {};
  if (seating.abandoned()) {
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
  add_gap(*supervisor.lookout(), due);
  return due;
}

void Warnings::add_moves(const wire::Launch& launch, std::vector<std::string>& due) {
  for (uint32_t seat = first_own_seat(launch); seat < seat_count(launch.seating()); ++seat) {
    const wire::Seat& holder = holder_of(launch.seating(), seat);
    if (std::exchange(generations_[seat], holder.generation()) == holder.generation()) continue;
    due.push_back(fmt::format("{} has moved to {}", seat_name(seat), printable(holder.host())));
  }
}

void Warnings::add_gap(const Lookout& lookout, std::vector<std::string>& due) {
  const tree::wire::Status* root = lookout.root();
  if (!root || !root->has_last_gap() || !causes_of_gaps_.insert(root->last_gap().cause()).second) {
    return;
  }
  query::Gap gap;
  gap.cause = root->last_gap().cause();
  due.push_back(fmt::format("steps are being lost, from step {}: {}", root->last_gap().first_step(),
                            gap.explanation()));
}

}  // namespace laggard::launch
