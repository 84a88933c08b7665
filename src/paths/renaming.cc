#include "paths/renaming.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "format/manifest.h"
#include "model/error.h"
#include "paths/program.h"

namespace laggard::paths {
namespace {

constexpr std::string_view kOffsetMark = "+0x";

// By such words as "pw.x+0x24b2c0".
using Renamings = std::map<std::string, Function, std::less<>>;

// "pw.x+0x24b2c0", if the text begins so, and else all of it. A file's name may have spaces.
std::string_view first_function(std::string_view text) {
  for (size_t mark = text.find(kOffsetMark); mark != text.npos;
       mark = text.find(kOffsetMark, mark + 1)) {
    const size_t end = text.find_first_not_of("0123456789abcdef", mark + kOffsetMark.size());
    if (end == text.npos || text[end] == ' ') return text.substr(0, end);
  }
  return text;
}

// A function's name begins the text or follows a space.
std::string renamed(std::string_view text, const Renamings& renamings) {
  if (const auto found = renamings.find(first_function(text)); found != renamings.end())
    return found->second.name + renamed(text.substr(found->first.size()), renamings);
  const size_t space = text.find(' ');
  if (space == text.npos) return std::string(text);
  return std::string(text.substr(0, space + 1)) + renamed(text.substr(space + 1), renamings);
}

Renamings find_names(std::span<const format::Manifest> manifests,
                     std::span<const std::filesystem::path> files) {
  std::map<std::string, std::string> sources;  // By each name's first function.
  for (const format::Manifest& manifest : manifests) {
    for (const Region& region : format::read_regions(manifest.block()))
      sources.emplace(first_function(region.name), region.source);
  }
  Renamings renamings;
  std::set<std::string> taken;
  for (const std::filesystem::path& file : files) {
    Program program;
    const auto [map, build] = program.load_alone(file);
    if (std::ranges::none_of(sources,
                             [&, &id = build](const auto& entry) { return entry.second == id; })) {
      throw Error("the trace has no stripped function of {}, which is {}", file.string(), build);
    }
    for (const auto& [word, source] : sources) {
      const size_t mark = word.rfind(kOffsetMark);
      if (source != build || mark == word.npos) continue;
      Function function = program.function_at(map, std::strtoull(&word[mark + 1], nullptr, 16));
      if (!function.has_symbol()) continue;
      // Overloads and a compiler's copies have one name, but their regions cannot be joined now.
      if (sources.contains(function.name) || !taken.insert(function.name).second)
        function.name += word.substr(mark);
      renamings.emplace(word, std::move(function));
    }
  }
  return renamings;
}

void rename(format::Block& block, const Renamings& renamings) {
  const SharedRegions old = format::read_regions(block);
  if (old.empty()) return;
  std::vector<Region> regions(old.begin(), old.end());
  for (Region& region : regions) {
    if (const auto found = renamings.find(first_function(region.name)); found != renamings.end()) {
      region.source = found->second.source;
      if (region.nature == Nature::kStripped) region.nature = Nature::kPlain;
    }
    region.name = renamed(region.name, renamings);
    region.parent = renamed(region.parent, renamings);
  }
  block.clear_regions();
  block.clear_packed_regions();
  format::write_regions(regions, block);
}

}  // namespace

size_t copy_with_names(format::LogSource& trace, std::span<const std::filesystem::path> files,
                       format::NewFile& copy) {
  const std::vector<format::RecordHead> heads = trace.heads(0);
  std::vector<format::Manifest> manifests;
  for (const format::RecordHead& head : heads) {
    if (!manifests.emplace_back().ParseFromString(head.manifest) || !trace.damage().empty()) {
      throw Error("the trace is damaged: see laggard verify");
    }
  }
  const Renamings renamings = find_names(manifests, files);
  const auto rename_each = [&](auto* list) {
    for (auto& entry : *list) {
      if (!entry.region().empty()) entry.set_region(renamed(entry.region(), renamings));
    }
  };
  const auto rename_places = [&](auto& message) {
    rename_each(message.mutable_whereabouts());
    if (!message.has_endings()) return;
    rename_each(message.mutable_endings()->mutable_deaths());
    rename_each(message.mutable_endings()->mutable_tails());
  };
  std::optional<format::RecordHeader> previous;
  uint64_t bytes = 0;
  for (size_t index = 0; index < heads.size(); ++index) {
    const format::RecordHeader& old = heads[index].header;
    format::Manifest& manifest = manifests[index];
    if (manifest.has_block()) rename(*manifest.mutable_block(), renamings);
    if (manifest.has_block()) rename_places(*manifest.mutable_block());
    if (manifest.block().has_note())
      rename_each(manifest.mutable_block()->mutable_note()->mutable_tails());
    if (manifest.has_end()) rename_places(*manifest.mutable_end());
    manifest.mutable_ledger()->set_bytes_before(bytes);
    const std::string record = format::make_record(
        previous, manifest.SerializeAsString(),
        trace.read_body(old.index, 0, old.body_bytes, old.body_checksum), old.last != 0);
    copy.append(record);
    bytes += record.size();
    previous = format::read_header(record);
  }
  return renamings.size();
}

}  // namespace laggard::paths
