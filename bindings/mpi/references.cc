// This library defines all of MPI's calls and comes first, so the loader would give a wrapper to
// whoever asks for one. But the program must find and reach just what it would without it. So a
// wrapper is shown to the loader only while the chosen MPI has that call, and references are mended
// before any code of their object runs. The thread that loads the object.
#include <dlfcn.h>

#include <bitset>
#include <cerrno>
#include <cstring>
#include <optional>
#include <utility>

#include "c_library_calls.h"
#include "choice.h"
#include "next_symbol.h"
#include "session.h"

// Before glibc 2.34, only a program that loads objects has them.
#pragma weak dlsym
#pragma weak dlerror

namespace laggard::mpi {
namespace {

using Word = uintptr_t;

constinit std::optional<LoadedObject> self;
constinit uint64_t objects_ever_loaded = 0;

// Where the loader would look for an object's symbols, but for this library.
class Scope {
 public:
  explicit Scope(const LoadedObject& object) : object_(object) {}

  void* find(const char* name) {
    void* address = find_public(name);
    return address != nullptr ? address : find_own(name);
  }

  // In the object and what it needs. With RTLD_DEEPBIND those come first.
  void* find_own(const char* name) {
    if (needed_.none()) add(object_);
    void* address = nullptr;
    for_each_object([&](const LoadedObject& other) {
      if (address == nullptr && is_needed(other)) address = other.definition(name);
    });
    return address;
  }

 private:
  // Only the loader knows which objects were loaded with RTLD_GLOBAL.
  static void* find_public(const char* name) {
    auto* const volatile look_up = &dlsym;
    if (look_up == nullptr) return nullptr;
    void* address = look_up(RTLD_NEXT, name);
    if (address == nullptr) dlerror();
    return address;
  }

  bool is_needed(const LoadedObject& object) const {
    return object.number() < needed_.size() && needed_[object.number()];
  }

  void add(const LoadedObject& object) {
    if (object.number() >= needed_.size() || is_needed(object) || object.is_this_library()) return;
    needed_[object.number()] = true;
    for_each_object([&](const LoadedObject& other) {
      if (object.needs(other)) add(other);
    });
  }

  const LoadedObject& object_;
  std::bitset<8192> needed_;
};

void show_calls_that_mpi_has(bool has_mpi) {
  self->change_symbols([&] {
    for (const NextSymbol& symbol : NextSymbol::all())
      self->show(symbol.name(), has_mpi && find_next_symbol(symbol.name()) != nullptr);
  });
}

void mend(const LoadedObject& object);

// Fortran's calls end up in these.
constexpr const char* kStarts[] = {"MPI_Init",  "MPI_Init_thread",  "MPI_Session_init",
                                   "PMPI_Init", "PMPI_Init_thread", "PMPI_Session_init"};

template <size_t kNumber>
int start_rival(Word a0, Word a1, Word a2, Word a3) {
  const bool is_chosen = choose_rival();
  if (is_chosen) {
    show_calls_that_mpi_has(true);
    for_each_object(mend);
  }
  void* start =
      is_chosen ? self->definition(kStarts[kNumber]) : rivals_definition(kStarts[kNumber]);
  return reinterpret_cast<int (*)(Word, Word, Word, Word)>(start)(a0, a1, a2, a3);
}

// What to call in place of `target`, so that a call that starts the rival is noticed.
template <size_t... kNumbers>
void* watching_rival(const char* name, void* target, std::index_sequence<kNumbers...> /*all*/) {
  constexpr int (*kInPlace[])(Word, Word, Word, Word) = {start_rival<kNumbers>...};
  for (size_t number = 0; number < std::size(kStarts); ++number) {
    if (std::strcmp(name, kStarts[number]) == 0 && target == rivals_definition(name))
      return reinterpret_cast<void*>(kInPlace[number]);
  }
  return target;
}

void mend(const LoadedObject& object) {
  if (object.is_this_library()) return;
  Scope scope(object);
  object.for_each_reference([&](const char* name, uintptr_t place, bool asks) {
    // A program asks by a weak reference whether it has MPI, or whether its MPI has some call.
    if (!(asks || object.is_late()) || !NextSymbol::may_be_called(name)) return;
    void* const wrapper = self->definition(name);
    if (wrapper == nullptr) return;
    void* const bound = *pointer_at<void*>(place);
    const bool is_ours = self->holds(reinterpret_cast<uintptr_t>(bound));
    void* const next = find_next_symbol(name);
    if (!object.is_late())
      return is_ours && next == nullptr ? object.rebind(place, nullptr) : void();

    const bool is_lazy =
        object.holds(reinterpret_cast<uintptr_t>(bound)) && bound != object.definition(name);
    if (is_lazy && find_symbol(name) != wrapper) return;  // A tool comes before this library.
    void* const target = is_ours || is_lazy ? scope.find(name) : bound;
    if (target == nullptr) {  // Unless it asks, it counts on a library of whatever loaded it.
      if (asks && is_ours) object.rebind(place, nullptr);
    } else if (target != next) {
      object.rebind(place,
                    watching_rival(name, target, std::make_index_sequence<std::size(kStarts)>()));
    } else if (!is_lazy || scope.find_own(name) == next) {
      object.rebind(place, wrapper);
    }
  });
}

// Those of one dlopen have all been relocated before the first of them is set up.
void mend_new_objects() {
  const int programs_errno = errno;
  const ObjectCount count = count_objects();
  const uint64_t added = count.ever_loaded - std::exchange(objects_ever_loaded, count.ever_loaded);
  const auto is_new = [&](const LoadedObject& object) {
    return object.number() + added >= count.present;
  };
  const bool is_first = !self;
  if (added == 0 && !is_first) return;
  if (is_first) LoadedObject::take_later_ones_as_late();
  bool has_mpi = false;
  for_each_object([&](const LoadedObject& object) {
    if (object.is_this_library()) return void(self.emplace(object));
    has_mpi |= (is_first || is_new(object)) && object.can_start_mpi();
  });
  if (has_mpi) {
    review_choice();
    NextSymbol::renew_all();
  }
  if (has_mpi || is_first) show_calls_that_mpi_has(has_mpi);
  // MPI may come late, as under Python.
  const bool begins_watching = has_mpi && find_c_library();
  for_each_object([&](const LoadedObject& object) {
    if (is_first || is_new(object)) mend(object);
    if (begins_watching || is_new(object)) watch_c_library(object);
    if (!is_first && is_new(object)) on_late_object(object);
  });
  errno = programs_errno;
}

// A program that was built for gprof has the next function itself.
[[gnu::constructor]] void mend_at_start() { mend_new_objects(); }

}  // namespace

// Every object calls this, if it exists, before its own constructors: at the start, and in dlopen.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] void __gmon_start__() { mend_new_objects(); }

// The address sanitizer otherwise refuses to run after a preloaded library. A script may replace
// ASAN_OPTIONS, where `laggard run` says the same for a program that has this function itself.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("default"), gnu::no_sanitize_address]] const char*
__asan_default_options() {
  return "verify_asan_link_order=0";
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

}  // namespace laggard::mpi
