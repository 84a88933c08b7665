// Seals a host's rings without their agent, which may have hung, or may still be at work on them.
// These calls block, and throw if they fail. Any thread.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "paths/named_rings.h"
#include "salvage/loose_ring.h"
#include "segment/seal.h"

namespace laggard::salvage {

// It frees nothing in the rings, and their processes may still be recording. Naming their
// code takes room in `scratch`, a folder that it makes and removes.
std::string seal_ring_folder(const std::filesystem::path& rings, segment::Origin origin,
                             const std::filesystem::path& scratch);

// Whatever is at that path goes with this.
struct Scratch {
  explicit Scratch(std::filesystem::path path) : path(std::move(path)) {}
  Scratch(const Scratch&) = delete;
  ~Scratch();

  const std::filesystem::path path;
};

// The path files and notes that name an unmodified program's code.
struct PathFiles {
  std::vector<std::string> names;
  std::function<std::string(const std::string& name)> read;  // Empty if it has gone.
  paths::GivenShares given_shares{};
};

// Gives rings that were read otherwise their final names, and seals them.
std::string seal_loose_rings(std::vector<LooseRing> rings, const PathFiles& files,
                             const segment::Origin& origin, const Scratch& scratch);

// Syncs the file `folder`/`name`, which appears whole or not at all. It replaces any of that name.
void write_segment_file(const std::filesystem::path& folder, const std::string& name,
                        std::string_view segment);

// Makes any that are absent on the way to `folder`, and syncs their names.
void make_lasting_folders(const std::filesystem::path& folder);

}  // namespace laggard::salvage
