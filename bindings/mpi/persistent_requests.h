// Remembers what each persistent request will send when it is started, and to whom. Any thread.
#pragma once

#include "file_requests.h"
#include "paths/traffic_book.h"

namespace laggard::mpi {

struct Transfer {
  int64_t bytes = 0;  // Negative if that is not known.
  paths::Partner partner{};
  bool is_send = false;  // As in CallShape.
};

// Only after MPI has accepted the call that made it.
void remember_request(uint32_t request, const Transfer& transfer);
// Before a request is freed, since the next may have its handle.
void forget_request(uint32_t request);

struct PersistentRequest;

// Requests that are about to be started. MPI may then put new handles in their places.
class StartingRequests {
 public:
  explicit StartingRequests(const Requests& requests);
  // After MPI has accepted the call, for each place in turn.
  Transfer take(int place);

 private:
  Requests requests_;
  PersistentRequest* next_ = nullptr;
};

}  // namespace laggard::mpi
