// Conversions between manifests and the model's types, shared by the root and by readers.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "format/trace.pb.h"
#include "model/block_shape.h"

namespace laggard::format {

std::string compress(const google::protobuf::MessageLite& message);
// Returns false unless those are the bytes of such a message, of at most `most_bytes`.
bool decompress(std::string_view bytes, uint64_t most_bytes,
                google::protobuf::MessageLite& message);

Tiling tiling_of(const Header& header);

Region to_message(const laggard::Region& region);
laggard::Region from_message(const Region& message);
// Stores the table in whichever form is smaller.
void write_regions(const std::vector<laggard::Region>& regions, Block& block);
// Throws Error if it is invalid.
SharedRegions read_regions(const Block& block);

// The shape of a block that ends before `next_step`. Throws Error if the manifest is inconsistent.
BlockShape shape_of(const Header& header, const Block& block, uint64_t next_step);
// The same, for a caller that has the block's regions already.
BlockShape shape_of(const Header& header, const Block& block, uint64_t next_step,
                    SharedRegions regions);

// Where a node's section lies among a block's sections. The summary is section 0.
size_t section_of(const Tiling& tiling, TreeNode node, Layer layer = Layer::kWindows);
// Those of counts come last, and only tiles have one.
size_t section_of_counts(const BlockShape& shape, uint32_t tile);
size_t section_count(const BlockShape& shape);

// Takes the hosts of ranks in rank order.
struct HostList {
  void add(const std::string& name, uint32_t ranks);

  Placement placement{};
  std::unordered_map<std::string, uint32_t> places{};
};

struct ProfileRun {
  std::string group;
  uint32_t threads = 1;
  uint32_t cores = 0;
};
// `runs` are by their first ranks, and there must be some. Each reaches to the next, and the first
// begins at rank 0, so that ranks which none is about cost no bytes.
Profiles to_profiles(const std::map<uint32_t, ProfileRun>& runs, uint32_t ranks);

std::string compress_placement(const Placement& placement);
// Throws Error unless it places exactly `ranks` ranks.
Placement decompress_placement(std::string_view bytes, uint32_t ranks);
// Zero if the bytes are no placement.
uint32_t ranks_of_placement(std::string_view bytes);
std::string compress_profiles(const Profiles& profiles);
// Throws Error unless it describes exactly `ranks` ranks.
Profiles decompress_profiles(std::string_view bytes, uint32_t ranks);

}  // namespace laggard::format
