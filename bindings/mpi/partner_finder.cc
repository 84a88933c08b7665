#include "partner_finder.h"

#include <algorithm>

#include "laggard/laggard.h"
#include "timing_code.h"

namespace laggard::mpi {
namespace {

// A status that is ignored is a small number in C. In Fortran it is a variable, with anything in
// it.
int sender_in_status(const CallShape& shape, const Given& given) {
  if (shape.status == CallShape::kNone || !given.is_c() || given.words[shape.status] <= 1)
    return -1;
  return pointer_at<const int>(given.words[shape.status])[interface.place_of_source];
}

}  // namespace

// A program may set the recorder up after MPI, and with other numbers.
[[gnu::noinline]] void PartnerFinder::learn_world() {
  if (laggard_rank() < 0) return;
  const std::optional<Members> world = members_of(interface.world);
  const bool is_same = world && world->size == laggard_size() && world->own_rank == laggard_rank();
  world_size_ = is_same ? world->size : 0;
}

LAGGARD_REPEATS Partner PartnerFinder::of_call(const CallShape& shape, const Given& given) {
  using Whom = CallShape::Whom;
  if (world_size_ < 0) [[unlikely]]
    learn_world();
  if (shape.whom == Whom::kUnknown || world_size_ <= 0) return {};
  const Word handle = communicator_of(given.words[shape.communicator], given.binding.language);
  if (shape.whom == Whom::kMembers)
    return handle == interface.world ? Partner{Partner::kEveryone} : learn(handle).members;

  int member = shape.whom == Whom::kSource ? given.integer(shape.source) : -1;
  if (shape.whom == Whom::kSource && member == interface.any_source) {
    member = sender_in_status(shape, given);
    if (member < 0) return {};
  }
  // What is negative now is MPI_PROC_NULL.
  const Partner::Kind kind = member >= 0 ? Partner::kSource : Partner::kDestination;
  if (member < 0 && shape.destination != CallShape::kNone)
    member = given.integer(shape.destination);
  if (member < 0) return {Partner::kNobody};
  const int rank = handle == interface.world ? member : rank_of(learn(handle), member);
  return rank >= 0 && rank < world_size_ ? Partner{kind, static_cast<uint32_t>(rank)} : Partner{};
}

void PartnerFinder::forget_communicator(Word communicator) {
  for (Communicator& known : communicators_) {
    if (known.handle == communicator) known = {};
  }
}

const PartnerFinder::Communicator& PartnerFinder::learn(Word handle) {
  const auto* known = std::ranges::find(communicators_, handle, &Communicator::handle);
  if (known != std::end(communicators_)) return *known;
  auto* slot = std::ranges::find(communicators_, Word{0}, &Communicator::handle);
  if (slot == std::end(communicators_))
    slot = &communicators_[oldest_++ % std::size(communicators_)];
  *slot = {handle, next_key_};
  const std::optional<Members> members = members_of(handle);
  if (!members || static_cast<uint32_t>(members->size) >= UINT32_MAX - next_key_) return *slot;
  slot->size = members->size;
  next_key_ += members->size;
  slot->members = team_of(*slot);
  return *slot;
}

// To list the members would take too long inside a call. So each of them says that it is one.
Partner PartnerFinder::team_of(const Communicator& communicator) {
  if (communicator.size == 1) return {Partner::kNobody};
  const int first = world_rank_of(communicator.handle, 0);
  const int last = world_rank_of(communicator.handle, communicator.size - 1);
  if (first < 0 || last < 0 || communicator.size > world_size_) return {};
  if (communicator.size == world_size_) return {Partner::kEveryone};
  const paths::TrafficBook::Team team = {static_cast<uint32_t>(first), static_cast<uint32_t>(last),
                                         static_cast<uint32_t>(communicator.size)};
  const uint32_t used = std::min<uint32_t>(book_.teams_used, std::size(book_.teams));
  const auto place =
      static_cast<uint32_t>(std::find(book_.teams, book_.teams + used, team) - book_.teams);
  if (place == std::size(book_.teams)) return {};
  if (place == used) {
    book_.teams[place] = team;
    book_.teams_used.store(used + 1, std::memory_order_release);
  }
  return {Partner::kTeam, place};
}

int PartnerFinder::rank_of(const Communicator& communicator, int member) {
  int* const known =
      member < communicator.size ? ranks_.entry(communicator.first_key + member + 1) : nullptr;
  if (known == nullptr) return -1;
  if (*known == 0) *known = std::max(world_rank_of(communicator.handle, member), -2) + 1;
  return *known - 1;
}

}  // namespace laggard::mpi
