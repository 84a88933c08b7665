// What a job has done before: the places that its ranks keep passing through, which are its
// *routine*, and the long stays that it has got over. That is what tells a hang from a checkpoint.
// One thread.
#pragma once

#include <map>
#include <string_view>

#include "net/node.h"
#include "tree/wire/alerts.pb.h"

namespace laggard::tree {

// A region is a place. So is the *way* through it, which a rank also takes when it has no time in
// the region itself, but in one inside it. The empty name stands for outside every region.
uint32_t key_of_region(std::string_view name);
uint32_t key_of_way(std::string_view name);

// By the key of each place. More than this many say no more, and would only keep changing.
using Passes = std::map<uint32_t, uint32_t>;
inline constexpr uint32_t kMostPasses = 256;
// Keeps the larger number for each place.
void add_passes(Passes& passes, const wire::Symptoms& symptoms);
void set_passes(wire::Symptoms& symptoms, const Passes& passes);

class Habits {
 public:
  void observe(const wire::Symptoms& symptoms);
  void note_end_of(const wire::Stay& stay);

  // Whether ranks have often had time in that region, and have seldom stayed there for long.
  bool is_routine(std::string_view region) const;
  // The same, or the routine passes through it or through the `function` that it is a part of.
  bool is_near_routine(std::string_view region, std::string_view function = {}) const;
  // Of the stays that have ended there while it was near the routine.
  net::Time longest_stay_in(std::string_view region) const;
  net::Time longest_stay() const { return std::chrono::milliseconds(longest_ms_); }
  net::Time usual_step() const { return std::chrono::seconds(usual_step_seconds_); }

  wire::Habits to_wire() const;
  // Enough for the same answers, in about four bytes for each region.
  wire::Habits in_brief() const;
  // Takes that back, unless some habit is known, which is then newer.
  void recall(const wire::Habits& brief);
  void learn(const wire::Habits& other);

 private:
  const wire::Habits::Place& at(uint32_t key) const;
  // Null if there is no room for a further place.
  wire::Habits::Place* find_or_add(uint32_t key);

  std::map<uint32_t, wire::Habits::Place> places_;
  uint64_t longest_ms_ = 0;
  uint64_t usual_step_seconds_ = 0;
};

}  // namespace laggard::tree
