#include "segment/segment.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "format/file.h"
#include "model/error.h"
#include "model/life.h"
#include "model/limits.h"
#include "model/text.h"
#include "segment/layout.h"
#include "segment/possible_times.h"

namespace laggard::segment {

Segment::Shared Segment::of_bytes(const std::shared_ptr<const std::string>& bytes) {
  const auto read = [bytes](uint64_t offset, uint64_t count) {
    return bytes->substr(std::min<uint64_t>(offset, bytes->size()), count);
  };
  return std::make_shared<const Segment>(read, bytes->size());
}

// The file is opened for each read, so that descriptors do not grow with the number of hosts.
Segment::Shared Segment::of_file(const std::filesystem::path& path) {
  const auto read = [path](uint64_t offset, uint64_t count) {
    const format::File file(path, O_RDONLY);
    return format::read_around_faults(
        std::bind_front(&format::File::read, &file), [&] { return file.size(); }, offset, count);
  };
  return std::make_shared<const Segment>(read, format::File(path, O_RDONLY | O_NONBLOCK).size(),
                                         printable(path.string()));
}

Segment::Segment(Read read, uint64_t size, std::string name)
    : read_(std::move(read)), size_(size), name_(std::move(name)) {
  if (size < sizeof(Frame) || !(take_head(0, size) || take_head(size - sizeof(Frame), size)))
    throw Error("{} is damaged at both ends, of a later release, or no segment", name_);
  was_sound_ = std::vector<std::atomic<bool>>(head_.processes_size());
  for (stored::Process& process : *head_.mutable_processes()) {
    if (process.life().rank() >= head_.ranks() || head_.ranks() > kMaxRanks ||
        process.life().state() > static_cast<uint32_t>(ProcessState::kEnded) ||
        std::cmp_greater_equal(process.table(), head_.tables_size()) ||
        process.calls_size() != process.shortest_call_ns_size() ||
        process.piece_bytes() > UINT32_MAX)
      throw Error("{} has an invalid head", name_);
    if (limit_to_possible(process))
      throw Error("{} is damaged: rank {} has impossible times", name_, process.life().rank());
    offsets_.push_back(offsets_.back() + process.piece_bytes());
  }
}

bool Segment::take_head(uint64_t frame_offset, uint64_t size) {
  Frame frame{};
  read_(frame_offset, sizeof frame).copy(reinterpret_cast<char*>(&frame), sizeof frame);
  if (std::string_view(frame.magic, sizeof frame.magic) != kMagic ||
      (frame.version != kVersion && frame.version != kHeardVersion) ||
      frame.head_bytes > size - sizeof frame)
    return false;
  const std::string head =
      read_(frame_offset == 0 ? sizeof frame : frame_offset - frame.head_bytes, frame.head_bytes);
  offsets_ = {sizeof frame + frame.head_bytes};
  return format::checksum(head) == frame.head_checksum && head_.ParseFromString(head);
}

Segment::Soundness Segment::check(size_t process) const {
  const stored::Process& listed = head_.processes(static_cast<int>(process));
  const std::string pieces = read_pieces(process, 0, listed.piece_bytes());
  if (pieces.size() < listed.piece_bytes()) return Soundness::kCutShort;
  if (format::checksum(pieces) != listed.piece_checksum()) return Soundness::kDamaged;
  was_sound_[process] = true;
  return Soundness::kSound;
}

std::string Segment::read_pieces(size_t process, uint64_t offset, uint64_t bytes) const {
  const uint64_t all = offsets_[process + 1] - offsets_[process];
  return offset < all ? read_(offsets_[process] + offset, std::min(bytes, all - offset)) : "";
}

}  // namespace laggard::segment
