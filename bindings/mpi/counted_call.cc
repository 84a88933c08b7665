#include "counted_call.h"

#include "bytes_sent.h"
#include "session.h"

namespace laggard::mpi {
namespace {

using paths::CallSums;

// Null unless MPI's calls are being timed.
CallSums* sums_of_other_threads(CallNumber number) {
  const OwnPathFile* const file = path_file;
  return file != nullptr ? &file->contents().traffic.of_other_threads[number] : nullptr;
}

[[gnu::always_inline]] inline Transfer transfer_of(const CallShape& shape, const Given& given) {
  if (timer != nullptr) {
    TrafficCounter& traffic = timer->traffic();
    return {bytes_of(shape, given, traffic.type_sizes()), traffic.partners().of_call(shape, given),
            shape.is_send};
  }
  TypeSizes sizes;
  return {bytes_of(shape, given, sizes), {}, shape.is_send};
}

[[gnu::always_inline]] inline void note_request(uint32_t request, Partner partner) {
  timer != nullptr ? timer->traffic().note_request(request, partner)
                   : has_shared_handles.store(true, std::memory_order_relaxed);
}

[[gnu::always_inline]] inline void add(CallNumber number, const Transfer& transfer) {
  if (timer != nullptr) {
    timer->traffic().add_bytes(transfer.bytes);
    timer->traffic().add_partner(transfer.partner);
  } else if (CallSums* const sums = sums_of_other_threads(number)) {
    transfer.bytes >= 0 ? void(sums->bytes += transfer.bytes)
                        : void(sums->flags |= CallSums::kLacksBytes);
  }
  if (counts_bytes && transfer.is_send && transfer.bytes > 0) count_sending(transfer.bytes);
}

}  // namespace

LAGGARD_REPEATS void count_call(CallNumber number, const Requests& awaited) {
  if (timer == nullptr) {
    if (CallSums* const sums = sums_of_other_threads(number)) ++sums->calls;
    return;
  }
  timer->traffic().count_call(timer->place_of_call(number));
  if (awaited.count > 0) timer->traffic().add_partners_of(awaited);
}

LAGGARD_REPEATS void count_transfer(CallNumber number, const Given& given) {
  if (path_file == nullptr) return;
  const CallShape& shape = kCallShapes[number];
  if (shape.is_persistent) {
    note_persistent(shape, given);
    return add(number, {});
  }
  const Transfer transfer = transfer_of(shape, given);
  add(number, transfer);
  if (shape.request != CallShape::kNone)
    note_request(Requests{given.words[shape.request]}[0], transfer.partner);
}

void count_start(CallNumber number, StartingRequests& starting, const Requests& requests) {
  for (int place = 0; place < requests.count; ++place) {
    const Transfer transfer = starting.take(place);
    add(number, transfer);
    note_request(requests[place], transfer.partner);
  }
}

// A program may wait for one that it has not started, and then waits for nobody.
void note_persistent(const CallShape& shape, const Given& given) {
  if (path_file == nullptr) return;
  const uint32_t request = Requests{given.words[shape.request]}[0];
  remember_request(request, transfer_of(shape, given));
  note_request(request, {Partner::kNobody});
}

void forget_communicator(Word place, Language language) {
  if (path_file == nullptr || place == 0) return;
  if (timer == nullptr) return has_shared_handles.store(true);
  const Word word = language == Language::kC ? handle_in_list(place, 0) : place;
  timer->traffic().partners().forget_communicator(communicator_of(word, language));
}

}  // namespace laggard::mpi
