#include "launch/protocol/extract.h"

#include <algorithm>

#include "format/record.h"

namespace laggard::launch {
namespace {

wire::Assignment outline_of(const wire::Assignment& assignment) {
  wire::Assignment outline;
  merge_outline(outline, assignment);
  return outline;
}

}  // namespace

Digests::Digests(const wire::Assignment& assignment)
    : outline_(format::checksum(outline_of(assignment).SerializeAsString()) +
               is_outline(assignment)),
      all_(outline_) {
  for (int index = 0; index < assignment.aggregators_size(); ++index) {
    const wire::Place& place = assignment.aggregators(index);
    if (place.generation() > 0) all_ += moves_[index] = format::checksum(place.SerializeAsString());
  }
}

uint64_t Digests::of(const wire::Concerns& concerns) const {
  if (concerns.all()) return all_;
  return outline_ + sum_of(concerns.aggregators(), [&](uint32_t index) {
           const auto move = moves_.find(index);
           return move == moves_.end() ? 0 : move->second;
         });
}

std::vector<uint32_t> Digests::moved(const wire::Concerns& concerns, const Digests* before) const {
  std::vector<uint32_t> found;
  for (const auto& [index, digest] : moves_) {
    const bool is_old =
        before && before->moves_.contains(index) && before->moves_.at(index) == digest;
    if (!is_old && (concerns.all() || std::ranges::binary_search(concerns.aggregators(), index)))
      found.push_back(index);
  }
  return found;
}

wire::Extract extract_of(const wire::Assignment& assignment, const std::vector<uint32_t>& moved) {
  wire::Extract extract;
  *extract.mutable_assignment() = outline_of(assignment);
  for (const uint32_t index : moved) {
    wire::MovedAggregator& added = *extract.add_moved();
    added.set_index(index);
    *added.mutable_place() = assignment.aggregators(index);
  }
  return extract;
}

void merge(wire::Assignment& assignment, const wire::Extract& extract) {
  merge(assignment, extract.assignment());
  for (const wire::MovedAggregator& moved : extract.moved()) {
    if (std::cmp_less(moved.index(), assignment.aggregators_size()))
      merge(*assignment.mutable_aggregators(moved.index()), moved.place());
  }
}

}  // namespace laggard::launch
