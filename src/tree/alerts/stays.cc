#include "tree/alerts/stays.h"

#include <algorithm>
#include <map>

#include "tree/alerts/symptoms.h"
#include "tree/census/whereabouts.h"

namespace laggard::tree {
namespace {

// Where one rank is, and for how long it has been there.
struct Position {
  wire::Stay::State state = wire::Stay::UNHEARD;
  const Region* region = nullptr;
  net::Time length{};
  bool makes_calls = false;
};

struct Gathering {
  wire::Stay stay;
  PartyBuilder party;
};

bool is_part_of_parent(const Region& region) {
  return region.nature == Nature::kOffProcessor || region.nature == Nature::kIdleThreads ||
         region.nature == Nature::kInGpuLibrary;
}

bool is_wait(const Region* region) { return region && region->kind == RegionKind::kWait; }

}  // namespace

// A program that always waits for most of its time is getting on as usual.
void Stays::note_work(uint32_t place, float share, net::Time length) {
  // A rank that polls spends less than this between its calls, and a tenth of its usual work.
  constexpr float kPollingShare = 0.05F;
  Seen& seen = seen_[place];
  const bool only_waited = share < std::min(kPollingShare, seen.usual_share / 10);
  seen.only_waited_for = only_waited ? seen.only_waited_for + length : 0s;
  if (!only_waited)
    seen.usual_share += (share - seen.usual_share) / (share > seen.usual_share ? 1 : 4);
}

void Stays::forget_waiting() {
  for (Seen& seen : seen_) seen.only_waited_for = 0s;
}

void Stays::look(const HeardProcess& process, net::Time now, Seen& seen) {
  const bool stopped = process.stopped && process.state == wire::Rows::RUNNING;
  if (seen.state != process.state || seen.stopped != stopped) {
    seen.changed_after = seen.looked_at;
    seen.only_waited_for = 0s;
  }
  seen.state = process.state;
  seen.stopped = stopped;
  seen.looked_at = now;
  if (is_wait(process.open())) seen.last_wait = process.open_region;
}

void Stays::list(std::span<const HeardProcess> processes, net::Time now, net::Time roll_call_at,
                 wire::Symptoms& symptoms) {
  const auto position_of = [&](const HeardProcess& process, Seen& seen) -> std::optional<Position> {
    const bool runs = process.state == wire::Rows::RUNNING;
    const bool is_lost = !process.has_known_end() && process.is_given_up(roll_call_at);
    const bool is_seen = process.is_in_touch(roll_call_at) && process.open_region != kUnknownPlace;
    if (is_lost) return Position{wire::Stay::ENDED};
    if (!process.has_known_end() && !(runs && is_seen)) return Position{};
    look(process, now, seen);
    const net::Time unchanged_for =
        seen.changed_after ? now - *seen.changed_after : net::Time(kMaxStepNs);
    if (!runs) {
      if (!process.broke_off()) return Position{wire::Stay::FINISHED, nullptr, unchanged_for};
      return Position{process.state == wire::Rows::DIED ? wire::Stay::DEAD : wire::Stay::ENDED,
                      process.is_recalled ? nullptr : process.open(), unchanged_for};
    }
    const net::Time still_for = std::min<uint64_t>(process.open_for_ms, unchanged_for / 1ms) * 1ms;
    if (process.stopped) return Position{wire::Stay::STOPPED, process.open(), still_for};
    if (still_for >= kShortestStay) {
      return Position{is_wait(process.open()) ? wire::Stay::WAITS : wire::Stay::WORKS,
                      process.open(), still_for};
    }
    if (seen.only_waited_for < kShortestStay || !process.table ||
        seen.last_wait >= process.table->size())
      return std::nullopt;
    return Position{wire::Stay::WAITS, &(*process.table)[seen.last_wait], seen.only_waited_for,
                    /*makes_calls=*/true};
  };

  std::map<std::pair<wire::Stay::State, std::string_view>, Gathering> gatherings;
  for (uint32_t place = 0; place < ranks_.count; ++place) {
    const HeardProcess& process = processes[place];
    const std::optional<Position> at = position_of(process, seen_[place]);
    if (!at) continue;
    const std::string_view name = at->region ? at->region->whole() : "";
    const auto [entry, is_new] = gatherings.try_emplace({at->state, name});
    auto& [stay, party] = entry->second;
    const uint64_t ms = at->length / 1ms;
    if (is_new) {
      stay.set_state(at->state);
      stay.set_region(std::string(name));
      if (at->region && is_part_of_parent(*at->region)) stay.set_function(at->region->parent);
    }
    stay.set_shortest_ms(is_new ? ms : std::min(stay.shortest_ms(), ms));
    stay.set_longest_ms(std::max(stay.longest_ms(), ms));
    stay.set_makes_calls(stay.makes_calls() || at->makes_calls);
    stay.set_moves_bytes(stay.moves_bytes() || process.moves_bytes);
    party.add(ranks_.first + place, process.host ? std::string_view(*process.host) : "");
  }
  for (auto& [key, gathering] : gatherings) {
    *gathering.stay.mutable_party() = gathering.party.party();
    *symptoms.add_stays() = std::move(gathering.stay);
  }
  shorten_stays(symptoms);
}

}  // namespace laggard::tree
