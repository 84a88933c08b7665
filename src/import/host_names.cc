#include "import/host_names.h"

#include <boost/algorithm/string.hpp>

#include <fstream>
#include <optional>
#include <regex>
#include <sstream>
#include <utility>

#include "import/csv_rows.h"
#include "model/error.h"
#include "model/limits.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

constexpr size_t kMostNameBytes = 255;

// A host, each time that the file names it.
struct Mention {
  uint32_t host = 0;
  std::optional<uint32_t> slots;
  std::optional<uint32_t> rank;
};

// Visits each name of a Slurm list such as "rack[1-2]n[01-04,07]".
void expand(const std::string& list, const std::function<void(const std::string&)>& visit) {
  static const std::regex bracket(R"(([^\[]*)\[([\d,-]+)\](.*))");
  static const std::regex range(R"((\d{1,9})(?:-(\d{1,9}))?)");
  std::smatch parts;
  if (list.find_first_of("[]") == std::string::npos) return visit(list);
  std::vector<std::string> ranges;
  if (std::regex_match(list, parts, bracket))
    boost::split(ranges, parts.str(2), boost::is_any_of(","));
  if (ranges.empty()) throw Error("the brackets in '{}' hold no numbers", printable(list));
  for (const std::string& text : ranges) {
    std::smatch ends;
    const bool valid = std::regex_match(text, ends, range);
    const uint64_t last = valid ? std::stoul(ends[ends[2].matched ? 2 : 1]) : 0;
    if (!valid || last < std::stoul(ends[1])) throw Error("'{}' is not a rising range", text);
    for (uint64_t number = std::stoul(ends[1]); number <= last; ++number)
      expand(fmt::format("{}{:0{}}{}", parts.str(1), number, ends.length(1), parts.str(3)), visit);
  }
}

// One entry of a list, or a line: "3: a", "rank 3=a slot=1", "a slots=4", "a:4", "a*4" or "a[1-2]".
void read_entry(const std::string& text, HostNames& names, std::vector<Mention>& mentions) {
  static const std::regex form(
      R"((?:(\d{1,7}):\s+|rank\s+(\d{1,7})\s*=\s*)?([^\s:*=]+)(?:[:*](\d{1,7}))?((?:\s+[\w-]+\s*=\s*\S+)*))");
  static const std::regex slots(R"(\s(?:slots|cpus?|count)\s*=\s*(\d{1,7})(?:\s|$))");
  std::smatch parts;
  if (text.size() > 8 * kMostNameBytes || !std::regex_match(text, parts, form))
    throw Error("'{}' is not a host's name, as in nid001, n[01-04], nid001:8 or nid001 slots=8",
                printable(text.substr(0, 60)));
  const auto number = [](const auto& part) {
    return part.matched ? std::optional<uint32_t>(std::stoul(part)) : std::nullopt;
  };
  std::smatch given;
  std::regex_search(parts[5].first, parts[5].second, given, slots);
  expand(parts[3], [&](const std::string& name) {
    if (mentions.size() == kMaxRanks) throw Error("there are too many hosts");
    mentions.push_back({names.place_of(name), number(given.empty() ? parts[4] : given[1]),
                        number(parts[parts[1].matched ? 1 : 2])});
  });
}

// Each rank's host.
std::vector<uint32_t> place_ranks(std::vector<Mention> mentions, size_t hosts, uint32_t ranks,
                                  const std::function<void(const std::string&)>& tell) {
  const bool counted =
      std::ranges::any_of(mentions, [](const Mention& of) { return of.slots.has_value(); });
  const bool numbered =
      std::ranges::any_of(mentions, [](const Mention& of) { return of.rank.has_value(); });
  const bool nodes = !counted && !numbered && mentions.size() == hosts && hosts < ranks;
  if (nodes && hosts > 0)
    tell(fmt::format("the host file has {} for {} ranks, so they are dealt out in even blocks",
                     count_text(hosts, "host"), ranks));
  std::ranges::stable_sort(mentions, {}, &Mention::rank);
  std::vector<uint32_t> of_rank;
  for (size_t i = 0; i < mentions.size(); ++i) {
    if (numbered && mentions[i].rank != i) throw Error("it does not have rank {} exactly once", i);
    const size_t slots = nodes ? (ranks + hosts - 1 - i) / hosts : mentions[i].slots.value_or(1);
    // A launcher fills the slots in order, and need not use them all.
    of_rank.insert(of_rank.end(), counted ? std::min(slots, ranks - of_rank.size()) : slots,
                   mentions[i].host);
  }
  if (of_rank.size() != ranks)
    throw Error("it has places for {}, but the run has {}", count_text(of_rank.size(), "rank"),
                ranks);
  return of_rank;
}

// The timings may lack some of the job's ranks. Slots and numbers then still count the job's, and
// so does a plain list, unless it has just one entry for each rank that has timings.
std::vector<uint32_t> place_ranks_of(const Source& source, std::vector<Mention> mentions,
                                     size_t hosts,
                                     const std::function<void(const std::string&)>& tell) {
  const std::vector<uint32_t>& in_file = source.ranks_in_file;
  const uint32_t in_job = in_file.empty() ? source.ranks() : in_file.back() + 1;
  if (in_job == source.ranks()) return place_ranks(std::move(mentions), hosts, in_job, tell);
  const uint64_t places =
      sum_of(mentions, [](const Mention& of) -> uint64_t { return of.slots.value_or(1); });
  // Ranks from 1 are more common than timings of all but rank 0, unless the hosts have room for
  // just that.
  if (in_file.front() == 1 && in_job == source.ranks() + 1 && places != in_job) {
    tell("the ranks seem to count from 1, so rank 1 gets the host file's first place");
    return place_ranks(std::move(mentions), hosts, source.ranks(), tell);
  }
  const bool counted =
      std::ranges::any_of(mentions, [](const Mention& of) { return of.slots.has_value(); });
  const bool plain = !counted && std::ranges::none_of(mentions, [](const Mention& of) {
    return of.rank.has_value();
  });
  if (plain && mentions.size() == source.ranks())
    return place_ranks(std::move(mentions), hosts, source.ranks(), tell);
  if (plain && mentions.size() < in_job) {
    throw Error(
        "the timings lack some ranks, so it must give each host's slots, as in 'n1 slots=8', or a "
        "line for each of the job's ranks");
  }
  const auto listed = static_cast<uint32_t>(counted ? 0 : mentions.size());
  const std::vector<uint32_t> of_job =
      place_ranks(std::move(mentions), hosts, std::max(in_job, listed), tell);
  return mapped(in_file, [&](uint32_t rank) { return of_job[rank]; });
}

}  // namespace

uint32_t HostNames::place_of(std::string_view name) {
  const auto [found, added] = places_.try_emplace(std::string(name), names_.size());
  if (!added) return found->second;
  // It also names the folder of that host's rings.
  if (name.size() > kMostNameBytes || name == "." || name == ".." ||
      name.find('/') != std::string_view::npos || printable(name) != name) {
    throw Error("'{}' is not a host's name: up to {} bytes of UTF-8 text without a slash",
                printable(name.substr(0, kMostNameBytes)), kMostNameBytes);
  }
  names_.emplace_back(name);
  return found->second;
}

query::Hosts read_host_file(const std::filesystem::path& path, const Source& source,
                            const std::function<void(const std::string&)>& tell) {
  try {
    const std::ifstream file(path);
    if (!file) throw Error("it cannot be read");
    std::ostringstream text;
    text << file.rdbuf();
    HostNames names;
    std::vector<Mention> mentions;
    for_each_csv_row(text.view(), ',', [&](const CsvRow& row) {
      std::string entry;
      for (const std::string_view& cell : row.cells) {
        entry += cell.substr(0, cell.find('#'));
        const bool last = cell.find('#') != std::string_view::npos || &cell == &row.cells.back();
        // A comma between brackets, or in a rank's list of cores, ends no entry.
        if (!last && (std::ranges::count(entry, '[') > std::ranges::count(entry, ']') ||
                      entry.starts_with("rank "))) {
          entry += ',';
          continue;
        }
        try {
          if (boost::trim(entry); !entry.empty())
            read_entry(std::exchange(entry, ""), names, mentions);
        } catch (const Error& error) {
          throw Error("line {}: {}", row.line, error.what());
        }
        if (last) break;
      }
      return true;
    });
    std::vector<uint32_t> of_rank =
        place_ranks_of(source, std::move(mentions), names.names().size(), tell);
    // Only the hosts that got a rank were part of the run.
    HostNames used;
    for (uint32_t& host : of_rank) host = used.place_of(names.names()[host]);
    return {used.names(), std::move(of_rank)};
  } catch (const Error& error) {
    throw Error("--host-file {}: {}", path.string(), error.what());
  }
}

}  // namespace laggard::importer
