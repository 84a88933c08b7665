#include "format/first_record.h"

#include <algorithm>
#include <bit>
#include <cctype>
#include <cstddef>
#include <cstring>
#include <string>

#include "format/manifest.h"

namespace laggard::format {
namespace {

using Found = std::optional<std::string>;

// No first record is longer.
constexpr size_t kMostBytes = 512;
// Trying every pair of changed bytes in a manifest of this size takes two or three seconds.
constexpr size_t kMostBytesForPairs = 100;
// Where a format 1 manifest of ordinary size has the run's name: after an empty ledger, and the
// tags and lengths of the header and the name.
constexpr size_t kNameOffset = 6;
// What format 1 wrote unless it was told otherwise.
constexpr uint64_t kUsualBudgetBytes = 1'000'000'000;
constexpr uint64_t kUsualSeconds = uint64_t{12} * 3600;
constexpr uint32_t kUsualTileRanks = 1024;
constexpr uint32_t kUsualFanIn = 16;
constexpr uint32_t kUsualWindowPpm = 20'000;
constexpr uint32_t kUsualRegionPpm = 100'000;

std::string manifest_with(const Header& header) {
  Manifest manifest;
  manifest.mutable_ledger();
  *manifest.mutable_header() = header;
  return manifest.SerializeAsString();
}

RecordHeader header_for(std::string_view manifest, uint8_t version) {
  RecordHeader header =
      read_header(make_record(std::nullopt, manifest, {}, false)).value_or(RecordHeader{});
  header.version = version;
  header.self = checksum({reinterpret_cast<const char*>(&header), offsetof(RecordHeader, self)});
  return header;
}

// Looks for `count` changed bytes, from `first` on, that keep `bytes` from having that checksum.
bool mend(std::string& bytes, size_t first, int count, uint64_t expected) {
  for (size_t at = first; at < bytes.size(); ++at) {
    for (int change = 1; change < 256; ++change) {
      ++bytes[at];
      if (checksum(bytes) == expected) return true;
      if (count > 1 && mend(bytes, at + 1, count - 1, expected)) return true;
    }
    ++bytes[at];  // Restores it.
  }
  return false;
}

class Rebuilder {
 public:
  Rebuilder(std::string_view remains, std::span<const RecordHead> later)
      : remains_(remains.substr(0, kMostBytes)), next_(later.front().header) {
    std::memcpy(&old_, remains_.data(), std::min(remains_.size(), sizeof old_));
    for (const RecordHead& head : later) {
      Manifest manifest;
      if (!manifest.ParseFromString(head.manifest)) continue;
      if (manifest.has_header_copy()) copy_ = manifest.header_copy();
      if (!manifest.block().placement().empty()) placement_ = manifest.block().placement();
      steps_ = manifest.ledger().next_step();
    }
    if (remains_.size() > sizeof old_)
      damaged_ =
          remains_.substr(sizeof old_, read_header(remains_) ? old_.manifest_bytes : kMostBytes);
  }

  Found manifest() const {
    if (copy_) return manifest_with(*copy_);
    if (Found found = behind_a_damaged_header()) return found;
    if (Found found = with_changed_bytes(1)) return found;
    if (Found found = with_usual_settings()) return found;
    if (Found found = with_changed_bytes(2)) return found;
    return without_its_name();
  }

 private:
  // The old header vouches for a manifest, and so does the next record's link to that header. With
  // 64 bits, a wrong guess among the 10^9 that we may try fits once in 10^10 files.
  bool is_proven(std::string_view manifest) const {
    return checksum(manifest) == old_.manifest_checksum ||
           (next_.index == 1 && header_for(manifest, next_.version).self == next_.previous);
  }

  // Bytes may have been lost from the header or added to it, too.
  Found behind_a_damaged_header() const {
    for (std::string_view rest = remains_; !rest.empty(); rest.remove_prefix(1)) {
      if (is_proven(rest)) return std::string(rest);
    }
    return std::nullopt;
  }

  Found with_changed_bytes(int count) const {
    if (count > 1 && damaged_.size() > kMostBytesForPairs) return std::nullopt;
    std::string bytes(damaged_);
    return mend(bytes, 0, count, old_.manifest_checksum) ? Found(bytes) : std::nullopt;
  }

  // If only the numbers are damaged. The plan was either the default or the run's true length.
  Found with_usual_settings() const {
    if (damaged_.size() < kNameOffset) return std::nullopt;
    Header header = usual_header();
    header.set_budget_bytes(kUsualBudgetBytes);
    header.set_region_error_ppm(kUsualRegionPpm);
    for (size_t length = 0; kNameOffset + length <= damaged_.size(); ++length) {
      if (length > 0 && !isascii(damaged_[kNameOffset + length - 1])) break;  // No name has that.
      header.set_run(std::string(damaged_.substr(kNameOffset, length)));
      for (const uint64_t steps : {uint64_t{0}, steps_}) {
        header.set_expected_steps(steps);
        header.set_expected_seconds(steps == 0 ? kUsualSeconds : 0);
        if (std::string manifest = manifest_with(header); is_proven(manifest)) return manifest;
      }
    }
    return std::nullopt;
  }

  // If the name is damaged, no checksum can agree. But the numbers after it are certain if they are
  // the usual ones and the placement has as many ranks: damage does not turn others into those.
  Found without_its_name() const {
    const Header usual = usual_header();
    for (std::string_view rest = remains_; !rest.empty(); rest.remove_prefix(1)) {
      Header header;
      if (rest.front() != Header::kRanksFieldNumber << 3 ||
          !header.ParseFromArray(rest.data(), rest.size()) || header.SerializeAsString() != rest)
        continue;
      if (tiling_of(header) != tiling_of(usual) || header.window_error_ppm() != kUsualWindowPpm)
        continue;
      header.set_run("unknown");
      return manifest_with(header);
    }
    return std::nullopt;
  }

  // With what decoding needs.
  Header usual_header() const {
    Header header;
    header.set_ranks(ranks_of_placement(placement_));
    header.set_tile_ranks(kUsualTileRanks);
    header.set_fan_in(kUsualFanIn);
    header.set_window_error_ppm(kUsualWindowPpm);
    return header;
  }

  std::string_view remains_;
  std::string_view damaged_;  // Where the manifest was.
  RecordHeader old_{};
  RecordHeader next_;
  std::optional<Header> copy_;
  std::string placement_;
  uint64_t steps_ = 0;
};

}  // namespace

void copy_header_if_due(const Header& header, Manifest& manifest) {
  const Ledger& ledger = manifest.ledger();
  const bool doubles = manifest.has_block() && std::bit_width(manifest.block().first_step()) !=
                                                   std::bit_width(ledger.next_step());
  const bool has_room = ledger.bytes_before() + sizeof(RecordHeader) + manifest.ByteSizeLong() +
                            manifest_with(header).size() <=
                        header.budget_bytes();
  if (has_room && (doubles || manifest.has_end())) *manifest.mutable_header_copy() = header;
}

std::optional<RecordHead> rebuild_first_record(std::string_view remains,
                                               std::span<const RecordHead> later) {
  const Found manifest = Rebuilder(remains, later).manifest();
  if (!manifest) return std::nullopt;
  return RecordHead{header_for(*manifest, later.front().header.version), *manifest};
}

}  // namespace laggard::format
