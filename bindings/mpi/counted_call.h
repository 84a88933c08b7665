// Counts an outermost MPI call with its bytes and partners, on whichever thread it is made. Any
// thread.
#pragma once

#include "call_shape.h"
#include "persistent_requests.h"

namespace laggard::mpi {

// Before MPI has the call. `awaited` are the requests that it waits for or polls.
void count_call(CallNumber number, const Requests& awaited);
// After MPI has accepted it.
void count_transfer(CallNumber number, const Given& given);
void count_start(CallNumber number, StartingRequests& starting, const Requests& requests);
// The same for one that makes a persistent request, and is not counted itself.
void note_persistent(const CallShape& shape, const Given& given);

// Before it is freed, also by a call within another. `place` is where its handle lies.
void forget_communicator(Word place, Language language);

// `requests` are those that the call takes.
template <typename Forward>
[[gnu::always_inline]] inline int counted(CallNumber number, const Given& given,
                                          const Requests& requests, Forward forward) {
  if (number == kStart || number == kStartall) {
    count_call(number, {});
    StartingRequests starting(requests);
    const int result = forward();
    if (!given.has_failed(result)) count_start(number, starting, requests);
    return result;
  }
  count_call(number, requests);
  const int result = forward();
  if (kCallShapes[number].whom != CallShape::Whom::kOfRequests && !given.has_failed(result))
    count_transfer(number, given);
  return result;
}

}  // namespace laggard::mpi
