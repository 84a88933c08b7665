#include "paths/program.h"

#include <gmock/gmock.h>

namespace laggard::paths {
namespace {

struct Copy {
  Registers registers{};
  std::vector<uint64_t> stack;
};

// As the MPI library's wrappers do it.
[[gnu::noinline, gnu::no_sanitize_address]] void copy_callers_stack(Copy& copy, const void* end) {
  copy.registers = {reinterpret_cast<uint64_t>(__builtin_return_address(0)) - 1,
                    reinterpret_cast<uint64_t>(__builtin_dwarf_cfa()),
                    *static_cast<const uint64_t*>(__builtin_frame_address(0))};
  const auto* word = static_cast<const volatile uint64_t*>(__builtin_dwarf_cfa());
  for (; word < end; ++word) copy.stack.push_back(uint64_t{*word});
}

volatile int after_the_call;  // Or the call would become a jump.

// Only the frame pointer tells how large this frame is.
[[gnu::noinline]] void with_array(Copy& copy, const void* end, size_t bytes) {
  *static_cast<volatile char*>(__builtin_alloca(bytes)) = 0;
  copy_callers_stack(copy, end);
  after_the_call = 0;
}

[[gnu::noinline]] void plain(Copy& copy, const void* end) {
  with_array(copy, end, 100 + after_the_call);
  after_the_call = 0;
}

[[gnu::noinline]] void below(int frames, Copy& copy, const void* end) {
  frames > 0 ? below(frames - 1, copy, end) : plain(copy, end);
  after_the_call = 0;
}

MemoryMap own_map() {
  MemoryMap map(getpid());
  map.read("/proc/self/maps");
  return map;
}

TEST(Program, UnwindsACopyOfAStackAsFarAsItGoes) {
  Copy copy;
  plain(copy, __builtin_frame_address(0));
  const MemoryMap map = own_map();
  Program program;

  std::vector<std::string> names{program.function_at(map, copy.registers.pc).name};
  for (const ReturnAddress& caller : program.unwind(map, {copy.registers, copy.stack})) {
    names.push_back(program.function_at(map, uint64_t{caller.pc} - 1).name);
    EXPECT_EQ(copy.stack.at(caller.words_above_sp) << 16, uint64_t{caller.pc} << 16);
  }
  EXPECT_THAT(names, testing::ElementsAre("paths::with_array", "paths::plain",
                                          testing::EndsWith("::TestBody")));
}

TEST(Program, AKnownPathStandsOnlyForStacksThatHoldIt) {
  Program program;
  const MemoryMap map = own_map();
  const auto callers = [&](const Copy& copy, size_t words) {
    return program.unwind(map, {copy.registers, std::span(copy.stack).first(words)}).size();
  };
  Copy shallow;
  Copy deep;
  below(3, shallow, __builtin_frame_address(0));
  below(9, deep, __builtin_frame_address(0));

  const std::vector<ReturnAddress> all = Program().unwind(own_map(), {deep.registers, deep.stack});
  EXPECT_EQ(callers(deep, all.at(5).words_above_sp), 5);
  EXPECT_EQ(callers(deep, deep.stack.size()), 12);
  EXPECT_EQ(callers(shallow, shallow.stack.size()), 6);
  EXPECT_EQ(callers(deep, deep.stack.size()), 12);
}

TEST(Program, AFileIsReadOnlyIfItIsTheOneThatRuns) {
  const auto address = reinterpret_cast<uint64_t>(&plain);
  const auto function_with = [&](int pid, const char* file, uint64_t inode_step) {
    Mapping mapping = *own_map().find(address);
    if (file != nullptr) mapping.file = file;
    mapping.inode += inode_step;
    MemoryMap map(pid);
    map.replace(mapping);
    return Function(Program().function_at(map, address));
  };
  EXPECT_EQ(function_with(0, nullptr, 0).name, "paths::plain");
  EXPECT_EQ(function_with(getpid(), nullptr, 1).name, "paths::plain");  // By its build id.
  EXPECT_EQ(function_with(getpid(), "/bin/sh", 0).name, "paths::plain");
  EXPECT_EQ(function_with(0, nullptr, 1).nature, Nature::kUnreadFile);
  EXPECT_EQ(function_with(0, "/bin/sh", 0).name, "sh");
}

#if defined(__x86_64__)
TEST(Program, AStubOnTheWayToALibraryCountsForItsCaller) {
  uint64_t stub = 0;
  asm("lea getppid@PLT(%%rip), %0" : "=r"(stub));
  EXPECT_EQ(Program().function_at(own_map(), stub).kind, FunctionKind::kRuntime);
}
#endif

TEST(Program, UnknownCodeCountsForNobody) {
  Program program;
  EXPECT_EQ(program.function_at(MemoryMap(), 0x1234).kind, FunctionKind::kRuntime);
  EXPECT_THAT(program.unwind(MemoryMap(), {{0x1234, 0x8000, 0}}), testing::IsEmpty());
}

}  // namespace
}  // namespace laggard::paths
