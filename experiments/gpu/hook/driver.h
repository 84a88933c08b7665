// The few functions of the CUDA driver that the hook calls, found at run time. Each returns 0 on
// success. Streams, events and kernels are opaque words.
#pragma once

#include <cstdint>

using Word = uintptr_t;

// Looks `name` up in the driver, past the hook's own dlsym.
void* driver_symbol(const char* name);

template <typename... Arguments>
struct DriverCall {
  explicit DriverCall(const char* name)
      : call(reinterpret_cast<int (*)(Arguments...)>(driver_symbol(name))) {}
  int operator()(Arguments... arguments) const { return call(arguments...); }
  int (*call)(Arguments...);
};

struct Driver {
  DriverCall<Word*, unsigned> create_event{"cuEventCreate"};
  DriverCall<Word, Word> record_event{"cuEventRecord"};
  DriverCall<Word> await_event{"cuEventSynchronize"};
  DriverCall<float*, Word, Word> elapsed_ms{"cuEventElapsedTime"};
  DriverCall<Word*, unsigned> create_stream{"cuStreamCreate"};
  DriverCall<Word, int*> capture_status{"cuStreamIsCapturing"};
  DriverCall<const char**, Word> name_of_function{"cuFuncGetName"};
  DriverCall<const char**, Word> name_of_kernel{"cuKernelGetName"};
};
