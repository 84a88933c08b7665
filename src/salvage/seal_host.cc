#include "salvage/seal_host.h"

#include <fcntl.h>

#include <chrono>
#include <cstring>
#include <thread>
#include <utility>

#include "format/file.h"
#include "paths/mapped_path_file.h"
#include "paths/note.h"
#include "recorder/process_numbers.h"

namespace laggard::salvage {
namespace {

namespace fs = std::filesystem;
using paths::PathFile;

constexpr size_t kPageBytes = 4096;
// Between two looks at whether the thread that names code is done.
constexpr std::chrono::milliseconds kNamingPause(2);

class GivenRings final : public RingFinder {
 public:
  std::vector<std::unique_ptr<Ring>> find_new() override { return std::exchange(rings, {}); }

  std::vector<std::unique_ptr<Ring>> rings;
};

template <typename Field>
void change(std::string& file, size_t offset, const auto& changed) {
  Field field;
  std::memcpy(&field, &file[offset], sizeof field);
  field = changed(field);
  std::memcpy(&file[offset], &field, sizeof field);
}

// Nobody may sample the process through the copy. Which functions get a region depends on their
// share of its age, which must not go on growing. Its stacks hold the program's own data.
void prepare_path_file(std::string& file, int64_t lived_ns) {
  if (!paths::is_size_of_path_file(file.size()) ||
      std::memcmp(file.data(), &paths::kPathFileMagic, sizeof paths::kPathFileMagic) != 0)
    return;
  change<ProcessId>(file, offsetof(PathFile, process), as_ended);
  change<int64_t>(file, offsetof(PathFile, opened_ns),
                  [&](int64_t) { return clock_ns(CLOCK_MONOTONIC) - lived_ns; });
  std::memset(&file[offsetof(PathFile, stacks)], 0, sizeof PathFile::stacks);
  std::memcpy(&file[offsetof(PathFile, stacks_copied)], &file[offsetof(PathFile, stacks_unwound)],
              sizeof PathFile::stacks_copied);
}

// Most of a path file is zeros, and the disk may be nearly full.
void write_with_holes(const fs::path& path, std::string_view bytes) {
  format::File file(path, O_WRONLY | O_CREAT | O_EXCL);
  file.truncate(bytes.size());
  for (size_t offset = 0; offset < bytes.size(); offset += kPageBytes) {
    const std::string_view page = bytes.substr(offset, kPageBytes);
    if (page.find_first_not_of('\0') != std::string_view::npos) file.write(offset, page);
  }
  file.close();
}

void copy_path_files(const PathFiles& files, std::span<const LooseRing> rings, const fs::path& to) {
  fs::create_directories(to);
  for (const std::string& name : files.names) {
    std::string bytes = files.read(name);
    // The names of a ring's meters have that of its path file.
    const auto own = std::ranges::find_if(
        rings, [&](const LooseRing& ring) { return ring.regions.find(name) != std::string::npos; });
    prepare_path_file(bytes, own != rings.end() ? own->facts.lived_ns : 0);
    if (!bytes.empty()) write_with_holes(to / name, bytes);
  }
}

// Only a process that has ended gets its final names, so each passes for one meanwhile.
void give_final_names(std::vector<LooseRing>& rings, const fs::path& folder,
                      const paths::GivenShares& given_shares) {
  auto given = std::make_unique<GivenRings>();
  std::vector<ProcessState> states;
  for (LooseRing& ring : rings) {
    states.push_back(std::exchange(ring.facts.state, ProcessState::kDied));
    given->rings.push_back(std::make_unique<LooseRing>(std::move(ring)));
  }
  const auto finder = paths::with_named_code(std::move(given), folder, given_shares);
  const std::vector<std::unique_ptr<Ring>> named = finder->find_new();
  for (size_t place = 0; place < rings.size(); ++place) {
    while (!named[place]->status().has_final_names) std::this_thread::sleep_for(kNamingPause);
    rings[place] = LooseRing::of(*named[place]);
    rings[place].facts.state = states[place];
  }
}

}  // namespace

Scratch::~Scratch() {
  std::error_code ignored;
  fs::remove_all(path, ignored);
}

std::string seal_loose_rings(std::vector<LooseRing> rings, const PathFiles& files,
                             const segment::Origin& origin, const Scratch& scratch) {
  // An agent looks for a missing path file in the folder above.
  const fs::path folder = scratch.path / "paths";
  if (!files.names.empty()) copy_path_files(files, rings, folder);
  give_final_names(rings, folder, files.given_shares);
  segment::Sealer sealer(origin);
  for (LooseRing& ring : rings) sealer.add(ring);
  return sealer.seal();
}

std::string seal_ring_folder(const fs::path& rings, segment::Origin origin,
                             const fs::path& scratch) {
  origin.set_launch_name(launch_name(rings));
  origin.set_launch_port(launch_port(rings));
  std::vector<LooseRing> loose;
  for (const auto& ring : watch_ring_folder(rings)->find_new())
    loose.push_back(LooseRing::of(*ring));
  PathFiles files{{}, [&](const std::string& name) { return paths::read_note(rings / name); }};
  for (const fs::path& file : fs::directory_iterator(rings)) {
    if (paths::is_of_paths(file.filename().string()) && file.extension() != paths::kDraftSuffix)
      files.names.push_back(file.filename());
  }
  fs::remove_all(scratch);
  return seal_loose_rings(std::move(loose), files, origin, Scratch(scratch));
}

void make_lasting_folders(const fs::path& folder) {
  if (fs::is_directory(folder)) return;
  const fs::path parent = (fs::absolute(folder) / "").parent_path().parent_path();
  make_lasting_folders(parent);
  fs::create_directory(folder);
  format::File(parent, O_RDONLY).sync();
}

void write_segment_file(const fs::path& folder, const std::string& name, std::string_view segment) {
  const fs::path draft = folder / ('.' + name);
  fs::remove_all(draft);
  const Scratch cleaner(draft);
  format::File file(draft, O_WRONLY | O_CREAT | O_EXCL);
  file.write(0, segment);
  file.sync();
  file.close();
  fs::rename(draft, folder / name);
  format::File(folder, O_RDONLY).sync();
}

}  // namespace laggard::salvage
