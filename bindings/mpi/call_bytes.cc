#include "call_bytes.h"

#include "timing_code.h"

namespace laggard::mpi {

LAGGARD_READS constinit std::atomic<uint32_t> types_freed = 0;

namespace {

using Amount = CallShape::Amount;

// Those whose arguments depend on the communicator, or on who is its root.
[[gnu::noinline]] int64_t bytes_among(Members members, const CallShape& shape, const Given& given,
                                      TypeSizes& sizes) {
  const auto bytes = [&](int64_t items, int type) {
    return bytes_of(items, Type::at(given, type), sizes);
  };
  const auto all_entries = [&](int counts) {
    int64_t items = 0;
    for (int member = 0; member < members.size; ++member) items += given.count(counts, member);
    return items;
  };
  const auto is_root = [&] { return given.integer(shape.communicator - 1) == members.own_rank; };
  switch (shape.amount) {
    case Amount::kCount:
      return bytes(given.count(shape.count), shape.type);
    case Amount::kToEach:
      return bytes(given.count(shape.count) * members.size, shape.type);
    case Amount::kOwnEntry:
      return bytes(given.count(shape.count, members.own_rank), shape.type);
    case Amount::kAllEntries:
      return bytes(all_entries(shape.count), shape.type);
    case Amount::kGather:
      return is_root() ? bytes(given.count(4), 5) : bytes(given.count(1), 2);
    case Amount::kGatherv:
      return is_root() ? bytes(given.count(4, members.own_rank), 6) : bytes(given.count(1), 2);
    case Amount::kScatter:
      return is_root() ? bytes(given.count(1) * members.size, 2) : 0;
    case Amount::kScatterv:
      return is_root() ? bytes(all_entries(1), 3) : 0;
    case Amount::kAlltoallv:
      return is_in_place(given, 0) ? bytes(all_entries(5), 7) : bytes(all_entries(1), 3);
    case Amount::kAlltoallw: {
      const int counts = is_in_place(given, 0) ? 5 : 1;
      int64_t sum = 0;
      for (int member = 0; member < members.size; ++member) {
        const int64_t part =
            bytes_of(given.count(counts, member), Type::at(given, counts + 2, member), sizes);
        if (part < 0) return kUnknownBytes;
        sum += part;
      }
      return sum;
    }
    default:
      return kUnknownBytes;
  }
}

}  // namespace

// Between two groups the lists have other lengths, and some members' arguments are void.
LAGGARD_REPEATS int64_t bytes_of_collective(const CallShape& shape, const Given& given,
                                            TypeSizes& sizes) {
  const Word communicator =
      communicator_of(given.words[shape.communicator], given.binding.language);
  if (shape.amount == Amount::kCount && communicator == interface.world && communicator != 0)
    return bytes_of(given.count(shape.count), Type::at(given, shape.type), sizes);
  const std::optional<Members> members = members_of(communicator);
  return members ? bytes_among(*members, shape, given, sizes) : kUnknownBytes;
}

}  // namespace laggard::mpi
