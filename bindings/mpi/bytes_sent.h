// Counts the bytes that a process sends to single others, so that a heavy halo can be told from a
// bad link. Collectives are left out: MPI decides who sends what in those. Any thread.
#pragma once

#include <atomic>
#include <string_view>

#include "file_requests.h"
#include "session.h"

namespace laggard::mpi {

// How an entry point takes its arguments.
struct Binding {
  static consteval Binding of(std::string_view symbol) {
    const auto has = [&](std::string_view part) { return symbol.find(part) != symbol.npos; };
    return {symbol[0] == 'm' ? Language::kFortran : Language::kC,
            symbol.ends_with("_c") || has("_c_f08") || has("_large_")};
  }

  Language language;
  bool has_large_counts;
};

// As a call's arguments give it.
struct Message {
  Binding binding;
  Word count;
  Word type;
  Word destination;
};

// Set from start_counting_bytes() until MPI ends.
extern constinit std::atomic<bool> counts_bytes;

// On the recording thread. Other threads leave their bytes in `others`.
void start_counting_bytes(paths::UncountedBytes& others);

// Call these only after MPI has accepted the call.
void count_sending(const Message& message);
void note_persistent_send(const Message& message, uint32_t request);
// Before a request is freed, since the next may have its handle.
void forget_request(uint32_t request);
// Other threads' bytes wait for this, or else for the agent. The recording thread calls it in each
// MPI call, at the end of each step and at the finish.
void book_bytes();

struct PersistentSend;

// The sends among requests that are about to be started. MPI may then put new handles in their
// places.
class StartingSends {
 public:
  explicit StartingSends(const Requests& requests);
  // After MPI has accepted the call.
  void count() const;

 private:
  Requests requests_;
  PersistentSend* first_ = nullptr;
};

}  // namespace laggard::mpi
