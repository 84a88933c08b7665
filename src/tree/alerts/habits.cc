#include "tree/alerts/habits.h"

#include <algorithm>

#include "format/record.h"
#include "model/limits.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// Each region of a process, and the way through it. Ranks with names of their own get no more.
constexpr size_t kMostPlaces = size_t{2} * kMaxProcessRegions;
// A set-up may do a thing twice.
constexpr uint32_t kLeastPasses = 3;
// A place is no part of the routine if one pass in so many is a long stay, as in a checkpoint.
constexpr uint32_t kPassesForALongStay = 10;
// Tells the key of a way from that of its region.
constexpr uint32_t kWayBit = 1;

}  // namespace

uint32_t key_of_region(std::string_view name) {
  return static_cast<uint32_t>(format::checksum(name)) & ~kWayBit;
}

uint32_t key_of_way(std::string_view name) { return key_of_region(name) | kWayBit; }

void add_passes(Passes& passes, const wire::Symptoms& symptoms) {
  for (int i = 0; i < std::min(symptoms.places_size(), symptoms.passes_size()); ++i) {
    uint32_t& most = passes[symptoms.places(i)];
    most = std::max(most, symptoms.passes(i));
  }
}

void set_passes(wire::Symptoms& symptoms, const Passes& passes) {
  symptoms.clear_places();
  symptoms.clear_passes();
  for (const auto& [key, count] : passes) {
    if (symptoms.places_size() == kMostPlaces) break;
    symptoms.add_places(key);
    symptoms.add_passes(count);
  }
}

const wire::Habits::Place& Habits::at(uint32_t key) const {
  const auto found = places_.find(key);
  return found == places_.end() ? wire::Habits::Place::default_instance() : found->second;
}

wire::Habits::Place* Habits::find_or_add(uint32_t key) {
  if (places_.size() >= kMostPlaces && !places_.contains(key)) return nullptr;
  wire::Habits::Place& place = places_[key];
  place.set_key(key);
  return &place;
}

void Habits::observe(const wire::Symptoms& symptoms) {
  Passes passes;
  add_passes(passes, symptoms);
  for (const auto& [key, count] : passes) {
    if (auto* place = find_or_add(key)) place->set_passes(std::max(place->passes(), count));
  }
  // Leaves that have just moved have seen no step.
  if (!passes.empty()) usual_step_seconds_ = symptoms.usual_step_seconds();
}

void Habits::note_end_of(const wire::Stay& stay) {
  longest_ms_ = std::max(longest_ms_, stay.longest_ms());
  const bool was_routine = is_near_routine(stay.region(), stay.function());
  wire::Habits::Place* place = find_or_add(key_of_region(stay.region()));
  if (!place) return;
  if (was_routine) {
    place->set_longest_ms(std::max(place->longest_ms(), stay.longest_ms()));
  } else if (stay.longest_ms() * 1ms >= std::max(kHang, 2 * usual_step())) {
    place->set_long_stays(place->long_stays() + 1);
  }
}

bool Habits::is_routine(std::string_view region) const {
  const wire::Habits::Place& place = at(key_of_region(region));
  return place.passes() >= kLeastPasses + kPassesForALongStay * place.long_stays();
}

bool Habits::is_near_routine(std::string_view region, std::string_view function) const {
  return at(key_of_way(function.empty() ? region : function)).passes() >=
         kLeastPasses + kPassesForALongStay * at(key_of_region(region)).long_stays();
}

net::Time Habits::longest_stay_in(std::string_view region) const {
  return at(key_of_region(region)).longest_ms() * 1ms;
}

wire::Habits Habits::to_wire() const {
  wire::Habits habits;
  for (const auto& [key, place] : places_) *habits.add_places() = place;
  habits.set_longest_ms(longest_ms_);
  habits.set_usual_step_seconds(usual_step_seconds_);
  return habits;
}

wire::Habits Habits::in_brief() const {
  wire::Habits habits = to_wire();
  habits.clear_places();
  for (const auto& [key, place] : places_) {
    const wire::Habits::Place& region = at(key & ~kWayBit);
    const bool is_implied = key != region.key() && region.passes() >= kLeastPasses;
    if (region.long_stays() > 0 || region.longest_ms() > 0) {
      *habits.add_places() = place;
    } else if (place.passes() >= kLeastPasses && !is_implied) {
      habits.add_routine(key);
    }
  }
  return habits;
}

void Habits::recall(const wire::Habits& brief) {
  if (!places_.empty()) return;
  learn(brief);
  usual_step_seconds_ = brief.usual_step_seconds();
  for (const uint32_t listed : brief.routine()) {
    for (const uint32_t key : {listed, listed | kWayBit}) {
      if (auto* own = find_or_add(key)) own->set_passes(std::max(own->passes(), kLeastPasses));
    }
  }
}

void Habits::learn(const wire::Habits& other) {
  for (const wire::Habits::Place& theirs : other.places()) {
    wire::Habits::Place* own = find_or_add(theirs.key());
    if (!own) continue;
    own->set_passes(std::max(own->passes(), theirs.passes()));
    own->set_long_stays(std::max(own->long_stays(), theirs.long_stays()));
    own->set_longest_ms(std::max(own->longest_ms(), theirs.longest_ms()));
  }
  longest_ms_ = std::max(longest_ms_, other.longest_ms());
  if (!other.places().empty()) usual_step_seconds_ = other.usual_step_seconds();
}

}  // namespace laggard::tree
