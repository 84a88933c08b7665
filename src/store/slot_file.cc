#include "store/slot_file.h"

#include <array>
#include <cstring>
#include <exception>
#include <optional>
#include <utility>

#include "format/file.h"
#include "format/record.h"
#include "model/error.h"

namespace laggard::store {
namespace {

constexpr std::string_view kMagic = "LAGSTORE";
constexpr size_t kSlotBytes = 4096;
constexpr int kTriesToRead = 3;

struct SlotHeader {
  char magic[8];
  uint64_t checksum;  // Of the rest of the slot.
  uint32_t version;
  uint32_t message_bytes;
  uint64_t sequence;
};
constexpr size_t kCheckedFrom = offsetof(SlotHeader, version);

std::string make_slot(uint64_t sequence, uint32_t version, const std::string& message) {
  SlotHeader header{{}, 0, version, static_cast<uint32_t>(message.size()), sequence};
  kMagic.copy(header.magic, sizeof header.magic);
  std::string slot = std::string(reinterpret_cast<const char*>(&header), sizeof header) + message;
  if (slot.size() > kSlotBytes) throw Error("a store's state does not fit its slot");
  slot.resize(kSlotBytes);
  const uint64_t checksum = format::checksum(std::string_view(slot).substr(kCheckedFrom));
  std::memcpy(&slot[offsetof(SlotHeader, checksum)], &checksum, sizeof checksum);
  return slot;
}

struct Slot {
  SlotHeader header;
  std::string message;
};

std::optional<Slot> read_slot(Disk& disk, const std::string& path, size_t place) {
  if (disk.size(path) < (place + 1) * kSlotBytes) return std::nullopt;
  // After a failed sync, the cache holds bytes that the device does not.
  disk.evict(path, place * kSlotBytes, kSlotBytes);
  const std::string bytes = disk.read(path, place * kSlotBytes, kSlotBytes);
  if (bytes.size() != kSlotBytes || !bytes.starts_with(kMagic)) return std::nullopt;
  SlotHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.checksum != format::checksum(std::string_view(bytes).substr(kCheckedFrom))) {
    return std::nullopt;
  }
  return Slot{header, bytes.substr(sizeof header, header.message_bytes)};
}

// A sector that cannot be read is mended by writing it, like any other damage. But a read may also
// fail only once, and to take the other slot then would forget the last change.
std::array<std::optional<Slot>, 2> read_slots(Disk& disk, const std::string& path,
                                              Unreadable unreadable) {
  std::array<std::optional<Slot>, 2> slots;
  std::exception_ptr fault;
  for (const size_t place : {0, 1}) {
    for (int tries = 0; tries < kTriesToRead; ++tries) {
      try {
        slots[place] = read_slot(disk, path, place);
        break;
      } catch (const format::DiskFault&) {
        fault = std::current_exception();
      }
    }
  }
  if (fault && !slots[0] && !slots[1] && unreadable == Unreadable::kThrows)
    std::rethrow_exception(fault);
  return slots;
}

}  // namespace

SlotFile::SlotFile(Disk& disk, std::string folder, const std::string& name)
    : disk_(disk), folder_(std::move(folder)), path_(folder_ + "/" + name) {}

bool SlotFile::load(google::protobuf::MessageLite& message, Unreadable unreadable) {
  for (const std::optional<Slot>& slot : read_slots(disk_, path_, unreadable)) {
    if (!slot) continue;
    if (slot->header.version != kLayoutVersion && slot->header.version != kLayoutWithRemoval) {
      throw Error("{} has layout version {}, and this program knows only up to {}", path_,
                  slot->header.version, kLayoutWithRemoval);
    }
    if (slot->header.sequence > sequence_ && message.ParseFromString(slot->message)) {
      sequence_ = slot->header.sequence;
    }
  }
  return sequence_ > 0;
}

void SlotFile::save(const google::protobuf::MessageLite& message, uint32_t version) {
  const std::string slot = make_slot(sequence_ + 1, version, message.SerializeAsString());
  if (sequence_ == 0) {
    disk_.write(path_, 0, slot + slot);
  } else {
    disk_.write(path_, (sequence_ + 1) % 2 * kSlotBytes, slot);
  }
  disk_.sync(path_);
  if (sequence_ == 0) disk_.sync(folder_);
  ++sequence_;
}

bool SlotFile::is_whole() const {
  try {
    return read_slot(disk_, path_, 0) && read_slot(disk_, path_, 1);
  } catch (const format::DiskFault&) {
    return false;
  }
}

}  // namespace laggard::store
