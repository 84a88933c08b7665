// The numbers of the calls in paths/calls.inc, and how an entry point takes its arguments. Any
// thread.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "address.h"

namespace laggard::mpi {

enum CallNumber : uint8_t {
#define COLLECTIVE(Name, ...) k##Name,
#define POLL(Name, ...) k##Name,
#define WAIT(Name, ...) k##Name,
#include "paths/calls.inc"
};

constexpr bool takes_one_request(CallNumber number) {
  return number == kWait || number == kTest || number == kRequest_get_status;
}
constexpr bool takes_requests(CallNumber number) {
  return (number >= kWaitall && number <= kWaitsome) ||
         (number >= kTestall && number <= kTestsome) ||
         (number >= kRequest_get_status_all && number <= kRequest_get_status_some);
}

// Any argument of an MPI call. All are integers or pointers, and each fills one register or stack
// slot, so they can be passed on without knowing which MPI the program was built with.
using Word = uintptr_t;

enum class Language : uint8_t { kC, kFortran };

struct Binding {
  static consteval Binding of(std::string_view symbol) {
    const auto has = [&](std::string_view part) { return symbol.find(part) != symbol.npos; };
    return {symbol[0] == 'm' ? Language::kFortran : Language::kC,
            symbol.ends_with("_c") || has("_c_f08") || has("_large_"), has("_f08ts_")};
  }

  Language language;
  bool has_large_counts = false;
  bool describes_buffers = false;  // A buffer is a descriptor, which begins with its address.
};

// All arguments of one call.
struct Given {
  Binding binding;
  std::span<const Word> words;

  bool is_c() const { return binding.language == Language::kC; }
  int integer(int place) const {
    return is_c() ? static_cast<int>(words[place]) : *pointer_at<const int>(words[place]);
  }
  int64_t count(int place) const {
    if (!binding.has_large_counts) return integer(place);
    return is_c() ? static_cast<int64_t>(words[place]) : *pointer_at<const int64_t>(words[place]);
  }
  // Of a list of counts.
  int64_t count(int place, int index) const {
    return binding.has_large_counts ? pointer_at<const int64_t>(words[place])[index]
                                    : pointer_at<const int>(words[place])[index];
  }
  // Fortran has the result in its last argument, which may be left out.
  bool has_failed(int result) const {
    if (is_c()) return result != 0;
    return words.back() != 0 && *pointer_at<const int>(words.back()) != 0;
  }
};

}  // namespace laggard::mpi
