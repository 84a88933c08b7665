// A disk in memory that keeps apart what is synced and what is only cached, and that can fill up,
// fail, rot and lose power in the middle of a write.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sim/random.h"
#include "store/disk.h"

namespace laggard::sim {

class MemoryDisk : public store::Disk {
 public:
  enum class Health { kGood, kFull, kFailingWrites, kFailing };
  using Image = std::map<std::string, std::string>;

  explicit MemoryDisk(Random& random) : random_(random) {}

  std::vector<std::string> list(const std::string& folder) override;
  uint64_t size(const std::string& path) override;
  std::string read(const std::string& path, uint64_t offset, uint64_t bytes) override;
  void evict(const std::string& path, uint64_t offset, uint64_t bytes) override;
  void write(const std::string& path, uint64_t offset, std::string_view bytes) override;
  void truncate(const std::string& path, uint64_t bytes) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& path) override;
  void sync(const std::string& path) override;

  // After so many more changes every call throws, as if its process had died there.
  void halt_after(uint64_t changes) { changes_left_ = changes; }
  bool halted() const { return changes_left_ == 0; }
  void cancel_halt() { changes_left_.reset(); }
  // Each write that is not synced is kept, lost or torn.
  void lose_power();

  // What would outlast a power loss for certain.
  std::string_view durable(const std::string& path) const;
  bool has_unsynced_writes() const;
  Image image() const;
  void restore(const Image& image);
  void flip_bit(const std::string& path, uint64_t offset);

  Health health = Health::kGood;
  bool ignores_syncs = false;
  bool fails_on_segments = false;  // Every read of one.

 private:
  struct Write {
    uint64_t offset;
    std::string bytes;  // Empty for a truncation.
  };
  struct File {
    std::string cached;
    std::string synced;
    std::vector<Write> pending;
    bool name_is_synced = false;
  };

  static void apply(const Write& write, std::string& contents);
  File& existing(const std::string& path);
  void begin_call(bool changes);
  bool fails() { return health >= Health::kFailingWrites && random_.one_in(3); }

  Random& random_;
  std::map<std::string, File> files_;
  std::optional<uint64_t> changes_left_;
};

}  // namespace laggard::sim
