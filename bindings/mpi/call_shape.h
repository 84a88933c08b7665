// Which arguments of each MPI call say how much it sends, and to whom. Plain data.
#pragma once

#include <boost/preprocessor/arithmetic/add.hpp>

#include <array>

#include "call_number.h"
#include "paths/layout.h"

namespace laggard::mpi {

// The places of its arguments are those in C, and kNone where it has no such one.
struct CallShape {
  static constexpr int8_t kNone = -1;

  // Where the arguments of sending may be void, as with MPI_IN_PLACE, those of receiving are read.
  enum class Amount : uint8_t {
    kNothing,
    kUnknown,
    kOne,       // One item of `type`.
    kCount,     // `count` of them.
    kToEach,    // So many for each member of the communicator.
    kOwnEntry,  // `count` is a list by member.
    kAllEntries,
    kGather,  // From here on, each is the rule of the call of that name.
    kGatherv,
    kScatter,
    kScatterv,
    kAlltoallv,
    kAlltoallw,
  };
  enum class Whom : uint8_t { kUnknown, kSource, kDestination, kMembers, kOfRequests };

  Amount amount = Amount::kNothing;
  int8_t count = kNone;
  int8_t type = kNone;
  int8_t destination = kNone;  // Nothing is sent to MPI_PROC_NULL.
  int8_t source = kNone;
  int8_t communicator = kNone;
  int8_t status = kNone;
  int8_t request = kNone;  // The one that it makes.
  Whom whom = Whom::kUnknown;
  bool is_persistent = false;  // The request sends when it is started, and the call does not.
  bool is_send = false;        // To one other process. These are in the count "bytes sent".
};

constexpr CallShape shape_of_send(int8_t request = CallShape::kNone) {
  return {.amount = CallShape::Amount::kCount,
          .count = 1,
          .type = 2,
          .destination = 3,
          .communicator = 5,
          .request = request,
          .whom = CallShape::Whom::kDestination,
          .is_send = true};
}

constexpr CallShape shape_of_receive(int8_t source, int8_t communicator, int8_t status,
                                     CallShape shape = {}) {
  shape.source = source;
  shape.communicator = communicator;
  shape.status = status;
  shape.whom = CallShape::Whom::kSource;
  return shape;
}

// The same call, if it returns a request in that argument.
constexpr CallShape with_request(CallShape shape, int request, bool is_persistent = false) {
  shape.request = static_cast<int8_t>(request);
  shape.status = CallShape::kNone;
  shape.is_persistent = is_persistent;
  return shape;
}

constexpr CallShape shape_of_collective(CallNumber blocking, int arguments) {
  using enum CallShape::Amount;
  const auto sends = [&](CallShape::Amount amount, int8_t count = 1, int8_t type = 2) {
    // The neighbours in a topology are not looked up.
    const bool has_topology = blocking >= kNeighbor_allgather && blocking <= kNeighbor_alltoallw;
    return CallShape{.amount = amount,
                     .count = count,
                     .type = type,
                     .communicator = static_cast<int8_t>(arguments - 1),
                     .whom = has_topology ? CallShape::Whom::kUnknown : CallShape::Whom::kMembers};
  };
  switch (blocking) {
    case CallNumber::kAllgather:
      return sends(kCount, 4, 5);
    case CallNumber::kAllgatherv:
      return sends(kOwnEntry, 4, 6);
    case CallNumber::kAllreduce:
    case CallNumber::kExscan:
    case CallNumber::kReduce:
    case CallNumber::kScan:
      return sends(kCount, 2, 3);
    case CallNumber::kAlltoall:
      return sends(kToEach, 4, 5);
    case CallNumber::kAlltoallv:
      return sends(kAlltoallv);
    case CallNumber::kAlltoallw:
      return sends(kAlltoallw);
    case CallNumber::kBarrier:
      return sends(kNothing);
    case CallNumber::kBcast:
    case CallNumber::kNeighbor_allgather:
    case CallNumber::kNeighbor_allgatherv:
      return sends(kCount);
    case CallNumber::kGather:
      return sends(kGather);
    case CallNumber::kGatherv:
      return sends(kGatherv);
    case CallNumber::kReduce_scatter:
      return sends(kAllEntries, 2, 3);
    case CallNumber::kReduce_scatter_block:
      return sends(kToEach, 2, 3);
    case CallNumber::kScatter:
      return sends(kScatter);
    case CallNumber::kScatterv:
      return sends(kScatterv);
    default:
      return sends(kUnknown);
  }
}

constexpr CallShape shape_of_remote_access(CallNumber number) {
  const auto moves = [](CallShape::Amount amount, int8_t count, int8_t type, int8_t target) {
    return CallShape{.amount = amount, .count = count, .type = type, .destination = target};
  };
  if (number == kCompare_and_swap) return moves(CallShape::Amount::kOne, 0, 3, 4);
  if (number == kFetch_and_op) return moves(CallShape::Amount::kOne, 0, 2, 3);
  if (number == kGet_accumulate || number == kRget_accumulate)
    return moves(CallShape::Amount::kCount, 4, 5, 6);
  CallShape shape = moves(CallShape::Amount::kCount, 1, 2, 3);
  shape.is_send = number != kGet && number != kRget;
  return shape;
}

constexpr CallShape shape_of_file_access(std::string_view name, int arguments) {
  const auto has = [&](std::string_view part) { return name.find(part) != name.npos; };
  if ((!has("read_") && !has("write_")) || name.ends_with("_end")) return {};
  const int8_t count = has("_at_") ? 3 : 2;
  const CallShape shape = {
      .amount = CallShape::Amount::kCount, .count = count, .type = static_cast<int8_t>(count + 1)};
  return has("File_i") ? with_request(shape, arguments - 1) : shape;
}

// Of any call but a collective. `arguments` counts those in C.
constexpr CallShape shape_of_other(CallNumber number, int arguments) {
  if (takes_one_request(number) || takes_requests(number))
    return {.whom = CallShape::Whom::kOfRequests};
  if (number >= kFile_close) return shape_of_file_access(paths::kCallNames[number], arguments);
  if (number >= kAccumulate && number <= kPut) return shape_of_remote_access(number);
  if (number >= kRaccumulate && number <= kRput)
    return with_request(shape_of_remote_access(number), arguments - 1);
  switch (number) {
    case kBsend:
    case kRsend:
    case kSend:
    case kSsend:
      return shape_of_send();
    case kIbsend:
    case kIrsend:
    case kIsend:
    case kIssend:
      return shape_of_send(6);
    case kRecv:
      return shape_of_receive(3, 5, 6);
    case kIrecv:
      return with_request(shape_of_receive(3, 5, 6), 6);
    case kSendrecv:
      return shape_of_receive(8, 10, 11, shape_of_send());
    case kIsendrecv:
      return with_request(shape_of_receive(8, 10, 11, shape_of_send()), 11);
    case kSendrecv_replace:
      return shape_of_receive(5, 7, 8, shape_of_send());
    case kIsendrecv_replace:
      return with_request(shape_of_receive(5, 7, 8, shape_of_send()), 8);
    case kProbe:
    case kMprobe:
      return shape_of_receive(0, 2, static_cast<int8_t>(arguments - 1));
    case kImrecv:
    case kComm_idup:
    case kComm_idup_with_info:
      return with_request({}, arguments - 1);
    default:
      return {};
  }
}

// These make requests and are not timed, so they have no number.
inline constexpr CallShape kSendInit = with_request(shape_of_send(), 6, /*is_persistent=*/true);
inline constexpr CallShape kRecvInit =
    with_request(shape_of_receive(3, 5, 6), 6, /*is_persistent=*/true);

// By number.
inline constexpr auto kCallShapes = [] {
  std::array<CallShape, std::size(paths::kCallNames)> shapes{};
  // Each collective's two other forms follow each other, in the order of the collectives.
  const auto add_collective = [&](CallNumber number, int arguments) {
    shapes[number] = shape_of_collective(number, arguments);
    shapes[kIallgather + 2 * number] = with_request(shapes[number], arguments);
    shapes[kAllgather_init + 2 * number] = with_request(shapes[number], arguments + 1, true);
  };
  const auto add_other = [&](CallNumber number, int arguments) {
    if (number < kIallgather || number > kScatterv_init)
      shapes[number] = shape_of_other(number, arguments);
  };
#define COLLECTIVE(Name, name, arguments, ...) add_collective(k##Name, arguments);
#define POLL(Name, name, arguments, ...) add_other(k##Name, arguments);
#define WAIT(Name, name, arguments, ...) add_other(k##Name, arguments);
#include "paths/calls.inc"
  return shapes;
}();

}  // namespace laggard::mpi
