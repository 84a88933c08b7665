#include "launch/ring_copy.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <functional>
#include <set>

#include "format/file.h"
#include "paths/layout.h"
#include "paths/note.h"
#include "recorder/library/descriptor.h"
#include "recorder/library/layout.h"
#include "recorder/mapped_ring.h"
#include "recorder/piece_reader.h"
#include "recorder/process_numbers.h"
#include "store/disk.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;
using store::Keeping;

constexpr size_t kPageBytes = 4096;
constexpr char kZeros[kPageBytes] = {};
constexpr std::string_view kHole(kZeros, kPageBytes);
// A process that is running may publish so much between the reading of its header and of its state.
constexpr uint64_t kPastHeadBytes = 16 << 10;

template <typename Field>
Field field_at(const std::string& ring, size_t offset) {
  Field field;
  std::memcpy(&field, ring.data() + offset, sizeof field);
  return field;
}

// Leaves alone any file that is not a sound ring of this version.
void erase_saved_pieces(std::string& ring) {
  if (ring.size() < sizeof(RingHeader)) return;
  const auto shape = field_at<RingShape>(ring, 0);
  const auto head = field_at<uint64_t>(ring, offsetof(RingHeader, head));
  const auto tail = field_at<uint64_t>(ring, offsetof(RingHeader, tail));
  if (shape.magic != kRingMagic || uint64_t{shape.pieces_offset} + shape.ring_bytes > ring.size() ||
      tail > head || head - tail >= shape.ring_bytes) {
    return;
  }
  for (uint64_t kept = head - tail + kPastHeadBytes; kept < shape.ring_bytes;) {
    const uint64_t place = (tail + kept) % shape.ring_bytes;
    const uint64_t bytes = shape.ring_bytes - std::max(place, kept);
    std::memset(&ring[shape.pieces_offset + place], 0, bytes);
    kept += bytes;
  }
}

// The stacks that a process copied for the agent to unwind hold the program's own data.
void erase_stacks(std::string& file) {
  using paths::PathFile;
  if (file.size() < sizeof(PathFile) || field_at<uint64_t>(file, 0) != paths::kPathFileMagic)
    return;
  std::memset(&file[offsetof(PathFile, stacks)], 0, sizeof PathFile::stacks);
  std::memcpy(&file[offsetof(PathFile, stacks_copied)], &file[offsetof(PathFile, stacks_unwound)],
              sizeof PathFile::stacks_copied);
}

void write_with_holes(const fs::path& path, std::string_view bytes, Keeping keeping) {
  format::File file(path, O_WRONLY | O_CREAT | O_EXCL);
  file.truncate(bytes.size());
  for (size_t offset = 0; offset < bytes.size(); offset += kPageBytes) {
    const std::string_view page = bytes.substr(offset, kPageBytes);
    if (!kHole.starts_with(page)) file.write(offset, page);
  }
  if (keeping == Keeping::kLasting) file.sync();
  file.close();
}

void end_process_at(std::string& file, size_t offset) {
  const ProcessId process = as_ended(field_at<ProcessId>(file, offset));
  std::memcpy(&file[offset], &process, sizeof process);
}

void end_process(std::string& file, const fs::path& name) {
  using paths::PathFile;
  if (name.extension() == ".ring" && file.size() >= sizeof(RingHeader)) {
    end_process_at(file, offsetof(RingShape, process));
  } else if (file.size() >= sizeof(PathFile) &&
             field_at<uint64_t>(file, 0) == paths::kPathFileMagic) {
    end_process_at(file, offsetof(PathFile, process));
  }
}

// In a folder that is in use, a name that was listed may be gone a moment later: the supervisor's
// drafts, and the files that a later launch's agent fetches. Returns false then.
bool read_unless_gone(const fs::path& path, const std::function<void()>& read) try {
  read();
  return true;
} catch (const std::exception&) {
  if (fs::exists(fs::symlink_status(path))) throw;
  return false;
}

// Makes the folder `to` with the links in `from`, and returns the names of the files there.
std::set<std::string> begin_copy(const fs::path& from, const fs::path& to) {
  fs::create_directories(to);
  std::set<std::string> links, files;
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    const fs::path name = entry.path().filename();
    if (name == RingHeads::kFileName || name.extension() == paths::kDraftSuffix) continue;
    std::error_code gone;
    if (entry.is_symlink(gone)) {
      links.insert(name);
    } else if (entry.is_regular_file()) {
      files.insert(name);
    }
  }
  for (const std::string& name : links) {
    fs::path text;
    if (read_unless_gone(from / name, [&] { text = fs::read_symlink(from / name); }))
      fs::create_symlink(text, to / name);
  }
  return files;
}

std::string contents_of(const fs::path& path) {
  const format::File file(path, O_RDONLY);
  std::string bytes = file.read(0, file.size());
  erase_stacks(bytes);
  return bytes;
}

}  // namespace

void copy_ring_folder(const fs::path& from, const fs::path& to) {
  RingHeads heads;
  for (const std::string& name : begin_copy(from, to)) {
    std::string bytes;
    if (!read_unless_gone(from / name, [&] { bytes = contents_of(from / name); })) continue;
    erase_saved_pieces(bytes);
    heads.add(name, bytes);
    write_with_holes(to / name, bytes, Keeping::kLasting);
  }
  write_with_holes(to / RingHeads::kFileName, heads.file_bytes(), Keeping::kLasting);
}

void copy_ring_folder_as_ended(const fs::path& from, std::span<const IndexEntry> rings,
                               const fs::path& to) {
  const RingHeads heads(from);
  const auto write = [&](const std::string& name, std::string bytes) {
    heads.mend(name, bytes);
    if (name == kIndexName)
      bytes.assign(reinterpret_cast<const char*>(rings.data()), rings.size_bytes());
    erase_saved_pieces(bytes);
    end_process(bytes, name);
    write_with_holes(to / name, bytes, Keeping::kScratch);
  };
  std::set<std::string> others = begin_copy(from, to);
  for (const std::string& name : heads.whole_files()) {
    others.erase(name);
    write(name, {});
  }
  for (const std::string& name : others) write(name, contents_of(from / name));
}

void Released::add(const Released& other) {
  anything |= other.anything;
  steps = std::max(steps, other.steps);
  ns = std::max(ns, other.ns);
}

bool Released::passes(const Schedule& schedule, uint64_t step) const {
  const Mark mark = schedule.mark_of(step);
  if (step == 0) return anything;
  return schedule.by_clock() && mark.ns != 0 ? ns > mark.ns : steps > mark.own_steps;
}

// The mapping is private, so the file may be read-only.
std::optional<Released> released_from(const fs::path& folder, const IndexEntry& entry,
                                      const RingHeads& heads) {
  const std::string name = ring_file_name(entry.rank).data();
  const fs::path path = folder / name;
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const size_t bytes = fs::file_size(path);
  if (bytes < sizeof(RingHeader)) return std::nullopt;
  void* const memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE, file.get(), 0);
  if (memory == MAP_FAILED) format::fail_to("read", path);
  const std::shared_ptr<RingHeader> ring(static_cast<RingHeader*>(memory),
                                         [bytes](RingHeader* mapped) { munmap(mapped, bytes); });
  std::string head;
  heads.mend(name, head);
  head.copy(static_cast<char*>(memory), bytes);
  const RingShape shape = ring->shape;
  if (check_shape(shape, entry, bytes) == Lack::kDamaged) return std::nullopt;
  Released released{.anything = ring->released > 0 || ring->tail > 0, .steps = ring->released};
  if (shape.magic != kRingMagic) return released;
  const RingState& state = *part_of<RingState>(ring.get(), sizeof(RingHeader));
  if (state.windows == Windows::kSteps || ring->tail == 0) return released;
  // Ticks free the pieces of steps that were never counted.
  PieceReader pieces(ring.get(), shape);
  pieces.refresh();
  const std::optional<Piece> oldest = pieces.at(pieces.tail());
  if (oldest && oldest->after_damage) return released;
  released.ns = (oldest ? oldest->header.begin_ns : pieces.start().ns) + state.base_ns;
  if (oldest) {
    const PieceHeader& header = oldest->header;
    released.steps = std::max(released.steps, header.step + (header.begins_step == 0 ? 1 : 0));
  }
  return released;
}

}  // namespace laggard::launch
