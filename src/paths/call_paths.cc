// The application can overwrite any byte of its path file by accident. So every number from it is
// checked before it is used as a size or a place.
#include "paths/call_paths.h"

#include <algorithm>
#include <utility>

namespace laggard::paths {
namespace {

// Stacks of ever new depths must not fill the memory.
constexpr size_t kMostSampledStacks = 20'000;

MemoryMap read_map(const std::filesystem::path& path) {
  MemoryMap map;
  map.read(path);
  return map;
}

}  // namespace

CallPaths::CallPaths(PathFile& file, std::filesystem::path saved_maps,
                     std::filesystem::path live_maps, Programs& programs, Names& names)
    : file_(file),
      saved_maps_(std::move(saved_maps)),
      live_maps_(std::move(live_maps)),
      map_(read_map(saved_maps_)),
      program_(programs[map_.program()]),
      names_(names) {}

// The program may have loaded a library since. Once a look is enough to find out.
void CallPaths::know_code_at(uint64_t address) {
  if (map_.find(address) != nullptr || std::exchange(map_is_fresh_, true)) return;
  map_.read(saved_maps_);
  map_.read(live_maps_);
}

bool CallPaths::unwind_new_sites() {
  map_is_fresh_ = false;
  const uint32_t copied = file_.stacks_copied.load(std::memory_order_acquire);
  const uint32_t unwound = file_.stacks_unwound;
  for (uint32_t next = unwound; copied - next - 1 < kStackCopies; ++next) {
    const StackCopy& copy = file_.stacks[next % kStackCopies];
    const auto number = static_cast<uint16_t>(copy.site % kMaxSites);
    Registers registers = copy.registers;
    know_code_at(--registers.pc);
    const std::vector<ReturnAddress> callers = program_.unwind(
        map_, registers, {copy.stack, std::min(copy.bytes, kStackCopyBytes) / sizeof(uint64_t)});

    Site& site = file_.sites[number];
    const uint32_t first = file_.return_addresses_used;
    if (site.return_addresses == 0 && first + callers.size() <= kMaxReturnAddresses) {
      std::ranges::copy(callers, &file_.return_addresses[first]);
      file_.return_addresses_used = first + callers.size();
      site.first_return_address = first;
      site.return_addresses.store(callers.size(), std::memory_order_release);
      stacks_.erase(number);
      stack_of(number);
    }
    file_.stacks_unwound.store(next + 1, std::memory_order_release);
  }
  return copied != unwound;
}

CallPaths::Stack CallPaths::stack_from(uint64_t address, uint64_t sp,
                                       std::span<const ReturnAddress> callers) {
  know_code_at(address);
  Stack stack{{address, 0, &program_.function_at(map_, address)}};
  for (const ReturnAddress& caller : callers) {
    const uint64_t call = uint64_t{caller.pc} - 1;
    stack.push_back(
        {call, sp + caller.words_above_sp * sizeof(uint64_t), &program_.function_at(map_, call)});
  }
  return stack;
}

const CallPaths::Stack& CallPaths::stack_of(uint16_t number) {
  Stack& stack = stacks_[number];
  if (!stack.empty() || number >= kMaxSites) return stack;
  const Site& site = file_.sites[number];
  const uint32_t first = std::min(site.first_return_address, kMaxReturnAddresses);
  const uint32_t count =
      std::min({site.return_addresses.load(), kMaxFrames, kMaxReturnAddresses - first});
  stack = stack_from(site.pc - 1, site.sp, {file_.return_addresses + first, count});
  for (const Frame& frame : stack) callers_of_mpi_.insert(frame.function);
  return stack;
}

// Two frames are one call of a function if they return along the same way. Either stack may have
// been cut short. With nothing shared, it is the outermost that is the program's own.
size_t CallPaths::innermost_shared(const Stack& stack, const Stack& other) {
  const auto same = [](const Frame& a, const Frame& b) {
    return a.address == b.address && a.place == b.place;
  };
  size_t outermost = 0;
  for (size_t i = 0; i < stack.size(); ++i) {
    if (stack[i].function->kind == FunctionKind::kRuntime) continue;
    for (auto frame = other.begin(); frame != other.end(); ++frame) {
      if (frame->function->name != stack[i].function->name) continue;
      const auto [mine, theirs] =
          std::mismatch(&stack[i] + 1, &stack.back() + 1, frame + 1, other.end(), same);
      if (mine == &stack.back() + 1 || theirs == other.end()) return i;
    }
    // In a stripped program, only the C library's frames show which one calls main.
    const bool starts_program =
        i + 1 == stack.size() && i > 0 && stack[i - 1].function->kind == FunctionKind::kRuntime;
    if (!starts_program) outermost = i;
  }
  return outermost;
}

// Stripping leaves a library its public names. Such a function says more than an offset inside it.
size_t CallPaths::best_named(const Stack& stack, size_t first) {
  const size_t end = stack.size();
  while (first < end && stack[first].function->kind == FunctionKind::kRuntime) ++first;
  for (size_t i = first; i < end && stack[i].function->file == stack[first].function->file; ++i) {
    if (stack[i].function->has_symbol) return i;
  }
  return first;
}

// An offset or a routine of a library of mathematics says little without its caller.
Name CallPaths::name_of_frame(const Stack& stack, size_t frame) {
  frame = best_named(stack, frame);
  if (frame == stack.size()) return {{std::string(kOtherWork)}};
  const bool is_mathematics = stack[frame].function->kind == FunctionKind::kMathematics;
  for (size_t outer = frame; is_mathematics && outer < stack.size(); ++outer) {
    if (stack[outer].function->kind == FunctionKind::kProgram) break;
    if (stack[outer].function->kind == FunctionKind::kMathematics) frame = outer;
  }
  const Function& function = *stack[frame].function;
  Name name{{.name = function.name, .source = function.source}};
  for (const Frame& caller : std::span(stack).subspan(frame + 1)) {
    name.callers.push_back(caller.function->name);
  }
  if (const size_t caller = best_named(stack, frame + 1);
      caller < stack.size() &&
      (is_mathematics || (!function.has_symbol && stack[caller].function->has_symbol))) {
    name.region.name += " in " + stack[caller].function->name;
  }
  return name;
}

Name CallPaths::name_of_call(const char* call, uint16_t site, double seen_ns) {
  const Stack& stack = stack_of(site);
  const size_t frame = best_named(stack, 0);
  Name name{{call, RegionKind::kWait}};
  if (frame < stack.size()) {
    name.region.name += " in " + stack[frame].function->name;
    name.region.source = program_.source_at(map_, stack[frame].address);
    Name caller = name_of_frame(stack, frame);
    caller.seen_ns = seen_ns;
    name.made_by = names_.intern(std::move(caller));
  }
  return name;
}

Name CallPaths::name_of_stretch(uint16_t before, uint16_t after) {
  const Stack& stack = stack_of(after);
  return name_of_frame(stack, innermost_shared(stack, stack_of(before)));
}

bool CallPaths::needs_stack(const Registers& registers) {
  know_code_at(registers.pc);
  return !sampled_.contains({&program_.function_at(map_, registers.pc), registers.sp});
}

Name* CallPaths::name_of_sample(const CpuSample& sample) {
  const Registers& registers = sample.registers;
  know_code_at(registers.pc);
  const Function& running = program_.function_at(map_, registers.pc);
  if (sampled_.size() >= kMostSampledStacks && !sample.stack.empty()) sampled_.clear();
  // Unwinding is slow, and a function at the same depth nearly always has the same caller.
  const auto [entry, is_new] = sampled_.try_emplace({&running, registers.sp});
  Sampled& sampled = entry->second;
  if (is_new) {
    const Stack stack =
        stack_from(registers.pc, registers.sp, program_.unwind(map_, registers, sample.stack));
    const size_t frame = best_named(stack, 0);
    sampled = {name_of_frame(stack, frame), stack[frame < stack.size() ? frame : 0]};
  }
  sampled.name.seen_ns += CpuSampler::kPeriodNs;

  // A small program's compiler puts all its work into the function that calls MPI.
  const Function& function = *sampled.frame.function;
  if (!callers_of_mpi_.contains(&function)) return names_.intern(sampled.name);
  const Function& inlined =
      program_.inlined_at(map_, &function == &running ? registers.pc : sampled.frame.address);
  if (inlined.name == function.name) return names_.intern(sampled.name);
  Name name{
      {.name = inlined.name, .source = inlined.source}, sampled.name.callers, sampled.name.seen_ns};
  name.callers.insert(name.callers.begin(), function.name);
  return names_.intern(std::move(name));
}

}  // namespace laggard::paths
