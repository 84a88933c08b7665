// Opens a recorder's ring file as a Ring. One thread at a time, for all rings that share `probes`.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <tuple>

#include "recorder/process_ring.h"

namespace laggard {

class ProcessHandles;

// So that the kernel is asked once about all processes, however many rings they have.
struct ProcessProbes {
  std::map<std::tuple<uint64_t, uint64_t, int64_t>, std::shared_ptr<ProcessProbe>> by_process;
  std::shared_ptr<ProcessHandles> handles;
};

// Why a file of that shape and size cannot be read as the entry's ring, if so.
Lack check_shape(const RingShape& shape, const IndexEntry& entry, size_t file_bytes);

// A file that is missing, has lost its shape or is of an unknown version gives an unreadable ring.
// Throws Error when the fault is this process's own, such as having too many mappings.
std::unique_ptr<Ring> map_ring(const std::filesystem::path& folder, const IndexEntry& entry,
                               ProcessProbes& probes);

// Tells the processes of a launch that tracing is over, so that none waits for room in its ring.
void forsake_rings(const std::filesystem::path& folder);

// For a process that is not in the index, and may have been unable to make a ring.
std::unique_ptr<Ring> map_unlisted_ring(const std::filesystem::path& folder,
                                        const IndexEntry& entry, ProcessProbes& probes);

// Removing a folder does not free those of its rings that lie outside it.
void free_outside_rings(const std::filesystem::path& folder);

}  // namespace laggard
