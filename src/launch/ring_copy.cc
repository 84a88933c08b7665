#include "launch/ring_copy.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstddef>
#include <cstring>

#include "format/file.h"
#include "paths/layout.h"
#include "recorder/library/descriptor.h"
#include "recorder/library/layout.h"
#include "recorder/piece_reader.h"
#include "recorder/process_numbers.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPageBytes = 4096;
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
  for (uint64_t kept = head - tail + kPastHeadBytes; kept < shape.ring_bytes; ++kept) {
    ring[shape.pieces_offset + (tail + kept) % shape.ring_bytes] = '\0';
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

void write_with_holes(const fs::path& path, std::string_view bytes) {
  format::File file(path, O_WRONLY | O_CREAT | O_EXCL);
  file.truncate(bytes.size());
  for (size_t offset = 0; offset < bytes.size(); offset += kPageBytes) {
    const std::string_view page = bytes.substr(offset, kPageBytes);
    if (page.find_first_not_of('\0') != std::string_view::npos) file.write(offset, page);
  }
  file.sync();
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

void copy_files(const fs::path& from, const fs::path& to, bool as_ended) {
  fs::create_directories(to);
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    const fs::path copy = to / entry.path().filename();
    if (entry.is_symlink()) {
      fs::copy_symlink(entry, copy);
    } else if (entry.is_regular_file()) {
      const format::File file(entry, O_RDONLY);
      std::string bytes = file.read(0, file.size());
      erase_saved_pieces(bytes);
      erase_stacks(bytes);
      if (as_ended) end_process(bytes, copy);
      write_with_holes(copy, bytes);
    }
  }
}

}  // namespace

void copy_ring_folder(const fs::path& from, const fs::path& to) { copy_files(from, to, false); }

void copy_ring_folder_as_ended(const fs::path& from, const fs::path& to) {
  copy_files(from, to, true);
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
Released released_from(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const size_t bytes = fs::file_size(path);
  if (bytes < sizeof(RingHeader) + sizeof(RingState)) return {};
  void* const memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE, file.get(), 0);
  if (memory == MAP_FAILED) format::fail_to("read", path);
  const std::shared_ptr<RingHeader> ring(static_cast<RingHeader*>(memory),
                                         [bytes](RingHeader* mapped) { munmap(mapped, bytes); });
  Released released{.anything = ring->released > 0 || ring->tail > 0, .steps = ring->released};
  const RingShape shape = ring->shape;
  const RingState& state = *part_of<RingState>(ring.get(), sizeof(RingHeader));
  const bool is_sound = shape.magic == kRingMagic && shape.max_regions <= kMaxProcessRegions &&
                        shape.pieces_offset >= RingOffsets(shape.max_regions).recorder &&
                        shape.ring_bytes > 0 && ring_file_bytes(shape) == bytes;
  if (!is_sound || state.windows == Windows::kSteps || ring->tail == 0) return released;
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
