// Puts the hook between a program and the CUDA driver, by LD_PRELOAD. nvcc links the runtime
// statically, so there is no symbol to override: the runtime asks dlsym for cuGetProcAddress, and
// that for the rest. Both are made to return wrappers. x86-64 and glibc only.
#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <string_view>
#include <utility>

#include "../record.h"
#include "timing.h"

namespace {

// Every wrapped function takes at most eleven integers or pointers, so one type passes them all on.
using Entry = int (*)(Word, Word, Word, Word, Word, Word, Word, Word, Word, Word, Word);

enum class Role : uint8_t { kLaunch, kLaunchEx, kGraph, kSync, kStreamWait, kLookUp };

struct Wrapped {
  std::string_view name;
  Role role = Role::kSync;
  Entry real = nullptr;
};

constexpr Wrapped kWrapped[] = {{"cuLaunchKernel", Role::kLaunch},
                                {"cuLaunchKernelEx", Role::kLaunchEx},
                                {"cuGraphLaunch", Role::kGraph},
                                {"cuCtxSynchronize", Role::kSync},
                                {"cuStreamSynchronize", Role::kSync},
                                {"cuEventSynchronize", Role::kSync},
                                {"cuMemcpyDtoH", Role::kSync},
                                {"cuMemcpyDtoHAsync", Role::kSync},
                                {"cuMemcpy", Role::kSync},
                                {"cuGetProcAddress", Role::kLookUp},
                                {"cuStreamWaitEvent", Role::kStreamWait}};

// A function has several versions, and each needs a wrapper of its own.
constexpr size_t kSlots = 64;
std::array<Wrapped, kSlots> slots;

// In the configuration of cuLaunchKernelEx, the stream follows seven 32-bit sizes.
constexpr size_t kWordOfStream = 4;

template <typename Target>
Target* pointer(Word argument) {
  return reinterpret_cast<Target*>(argument);  // NOLINT(performance-no-int-to-ptr)
}

void* wrap(std::string_view name, void* real);

template <size_t kSlot>
int wrapper(Word a, Word b, Word c, Word d, Word e, Word f, Word g, Word h, Word i, Word j,
            Word k) {
  const Wrapped slot = slots[kSlot];
  const auto call = [&] { return slot.real(a, b, c, d, e, f, g, h, i, j, k); };
  const auto launch = [&](Word function, Word stream) {
    const Bracket bracket = before_launch(function, stream, slot.role == Role::kGraph);
    const int status = call();
    after_launch(bracket, stream);
    return status;
  };
  switch (slot.role) {
    case Role::kLaunch:
      return launch(a, i);
    case Role::kLaunchEx:
      return launch(b, pointer<Word>(a)[kWordOfStream]);
    case Role::kGraph:
      return launch(a, b);
    case Role::kStreamWait:
      before_stream_waits(a);
      return call();
    case Role::kSync: {
      const int64_t start_ns = before_sync();
      const int status = call();
      after_sync(start_ns, slot.name.data());
      return status;
    }
    case Role::kLookUp:
      break;
  }
  const int status = call();
  void** found = pointer<void*>(b);
  if (status == 0) *found = wrap(pointer<char>(a), *found);
  return status;
}

template <size_t... kSlot>
constexpr std::array<Entry, kSlots> make_wrappers(std::index_sequence<kSlot...> /*slots*/) {
  return {wrapper<kSlot>...};
}

bool is_in_driver(void* address) {
  Dl_info place{};
  return dladdr(address, &place) != 0 &&
         std::string_view(place.dli_fname).find("libcuda.") != std::string_view::npos;
}

void* wrap(std::string_view name, void* real) {
  // A suffix such as _v2 or _ptsz names a version.
  const auto* known = std::ranges::find(kWrapped, name.substr(0, name.find('_')), &Wrapped::name);
  if (known == std::end(kWrapped) || !is_in_driver(real)) return real;
  static constexpr auto kWrappers = make_wrappers(std::make_index_sequence<kSlots>());
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const auto entry = reinterpret_cast<Entry>(real);
  for (size_t slot = 0; slot < kSlots; ++slot) {
    if (slots[slot].real == nullptr) slots[slot] = {known->name, known->role, entry};
    if (slots[slot].real == entry) return reinterpret_cast<void*>(kWrappers[slot]);
  }
  return real;
}

using Dlsym = void* (*)(void*, const char*) noexcept;

Dlsym real_dlsym() {
  static const auto real = reinterpret_cast<Dlsym>(dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.2.5"));
  return real;
}

}  // namespace

void* driver_symbol(const char* name) {
  static void* const driver = dlopen("libcuda.so.1", RTLD_NOW);
  return real_dlsym()(driver, name);
}

// The last call must compile to a jump (-O2), since RTLD_NEXT depends on who the caller is.
PROBE_API void* dlsym(void* handle, const char* name) noexcept {
  if (handle != RTLD_NEXT && handle != RTLD_DEFAULT && name[0] == 'c' && name[1] == 'u')
    return wrap(name, real_dlsym()(handle, name));
  return real_dlsym()(handle, name);
}

// For libraries that link the driver, such as Triton's launchers.
PROBE_API int linked_launch(Word, Word, Word, Word, Word, Word, Word, Word, Word, Word,
                            Word) asm("cuLaunchKernel");
int linked_launch(Word a, Word b, Word c, Word d, Word e, Word f, Word g, Word h, Word i, Word j,
                  Word k) {
  static const auto entry =
      reinterpret_cast<Entry>(wrap("cuLaunchKernel", driver_symbol("cuLaunchKernel")));
  return entry(a, b, c, d, e, f, g, h, i, j, k);
}
