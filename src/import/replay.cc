#include "import/replay.h"

#include <sys/mman.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/interprocess/file_mapping.hpp>

#include <algorithm>
#include <regex>

#include "import/formats.h"
#include "import/host_names.h"
#include "model/error.h"
#include "model/region_numbers.h"
#include "model/text.h"
#include "recorder/library/partner_log.h"

namespace laggard::importer {
namespace {

namespace ipc = boost::interprocess;

Range<size_t> find_columns(const std::vector<Region>& regions, const std::string& choice,
                           std::string_view flag) {
  if (const auto named = std::ranges::find(regions, choice, &Region::name);
      named != regions.end()) {
    return {static_cast<size_t>(named - regions.begin()), 1};
  }
  static const std::regex numbers(R"((\d{1,9})(?:-(\d{1,9}))?)");
  if (std::smatch ends; choice.size() < 20 && std::regex_match(choice, ends, numbers)) {
    const size_t first = std::stoul(ends[1]);
    const size_t last = ends[2].matched ? std::stoul(ends[2]) : first;
    if (first <= last && last < regions.size()) {
      check_range_of_columns(regions, first, last);
      return {first, last - first + 1};
    }
  }
  throw Error("{}: {} is not a region's name, nor a column or range within 0-{}", flag,
              in_quotes(choice), regions.size() - 1);
}

// Puts the file's name before any complaint.
template <typename Open>
auto open_mapped(const std::filesystem::path& path, Open open) {
  try {
    const ipc::file_mapping file(path.c_str(), ipc::read_only);
    if (!std::filesystem::is_regular_file(path)) throw Error("this is not a regular file");
    if (std::filesystem::is_empty(path)) throw Error("the file is empty");
    return open(ipc::mapped_region(file, ipc::read_only));
  } catch (const std::exception& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
}

NeighbourSource open_neighbours(const std::string& choice, const Source& timings) {
  const size_t mark = choice.find('=');
  if (mark == choice.npos)
    throw Error("--neighbours takes WAIT=FILE.npy or WAIT=all, not {}", in_quotes(choice));
  const Range<size_t> columns =
      find_columns(timings.regions(), choice.substr(0, mark), "--neighbours");
  if (columns.count != 1 || timings.regions()[columns.first].kind != RegionKind::kWait)
    throw Error("--neighbours: {} is not one wait", in_quotes(choice.substr(0, mark)));
  if (std::ranges::count(timings.neighbours, columns.first, &NeighbourSource::region) > 0)
    throw Error("--neighbours names {} twice", in_quotes(choice.substr(0, mark)));
  if (timings.neighbours.size() == PartnerLog::kMostWaits)
    throw Error("--neighbours can be given for {} waits at most", PartnerLog::kMostWaits);
  const std::string path = choice.substr(mark + 1);
  NeighbourSource source;
  if (path != "all") {
    source = open_mapped(path, [&](ipc::mapped_region mapped) {
      return open_npy_neighbours(std::move(mapped), timings);
    });
  }
  source.region = columns.first;
  return source;
}

CountSource open_count(const std::string& choice, const Source& timings) {
  const size_t mark = choice.find('=');
  if (mark == choice.npos)
    throw Error("--counts takes NAME=FILE.npy, such as cells=cells.npy, not {}", in_quotes(choice));
  CountSource count = open_mapped(choice.substr(mark + 1), [&](ipc::mapped_region mapped) {
    return open_npy_count(std::move(mapped), timings);
  });
  count.name = choice.substr(0, mark);
  return count;
}

// `what` is "region" or "count".
template <typename Named>
void check_names(const std::vector<Named>& all, std::string_view what) {
  for (const Named& named : all) {
    const std::string& name = named.name;
    if (name.empty() || name.size() > kMaxRegionNameBytes) {
      throw Error("the {} name {} must have 1 to {} bytes", what, in_quotes(name),
                  kMaxRegionNameBytes);
    }
    if (std::ranges::count(all, name, &Named::name) > 1)
      throw Error("two {}s are called {}", what, in_quotes(name));
  }
}

void check_counts(const std::vector<CountSource>& counts) {
  if (counts.size() > kMaxCounts)
    throw Error("there are {} counts, but the limit is {}", counts.size(), kMaxCounts);
  check_names(counts, "count");
}

}  // namespace

RegionKind kind_by_name(std::string_view name) {
  const bool is_mpi =
      boost::istarts_with(name, "MPI_", std::locale::classic()) || name.starts_with("PMPI_");
  return is_mpi ? RegionKind::kWait : RegionKind::kWork;
}

std::vector<Region> with_chosen_waits(std::vector<Region> regions, const ReplayOptions& options) {
  check_names(regions, "region");
  std::vector<std::optional<RegionKind>> chosen(regions.size());
  const auto choose = [&](const auto& choices, std::string_view flag, RegionKind kind) {
    for (const std::string& choice : choices) {
      const Range<size_t> columns = find_columns(regions, choice, flag);
      for (size_t column = columns.first; column < columns.end(); ++column) {
        if (chosen[column].value_or(kind) != kind)
          throw Error("{} cannot be both a wait and work", in_quotes(regions[column].name));
        chosen[column] = regions[column].kind = kind;
        regions[column].nature = Nature::kPlain;
      }
    }
  };
  choose(options.wait_regions, "--wait-regions", RegionKind::kWait);
  choose(options.work_regions, "--work-regions", RegionKind::kWork);
  for (size_t column = 0; column < regions.size(); ++column) {
    const Region& region = regions[column];
    if (chosen[column] || region.kind != RegionKind::kWait || region.is_undecided() ||
        kind_by_name(region.name) != region.kind)
      continue;
    options.tell(
        fmt::format("taking MPI's calls, such as {}, for waits; --work-regions says otherwise",
                    in_quotes(region.name)));
    break;
  }
  return regions;
}

std::unique_ptr<Source> open_timings(const std::filesystem::path& path,
                                     const ReplayOptions& options) {
  std::unique_ptr<Source> source = open_mapped(path, [&](ipc::mapped_region mapped) {
    const std::string_view bytes(static_cast<const char*>(mapped.get_address()), mapped.get_size());
    const bool npy = is_npy(bytes) || path.extension() == ".npy";
    if (npy && !options.columns.empty()) throw Error("--column is only for CSV files");
    if (npy && !(options.timer_columns.empty() && options.ignored_columns.empty()))
      throw Error("--timer-columns and --ignore-columns are only for CSV files");
    if (npy && !(options.total.empty() && options.repeated_counts.empty()))
      throw Error("--total and --repeated-counts are only for CSV files");
    if (npy && !options.count_columns.empty())
      throw Error("--count-columns is only for CSV files; an array takes --counts NAME=FILE.npy");
    ReplayOptions of_text = options;
    of_text.release_pages = [&] { madvise(mapped.get_address(), bytes.size(), MADV_DONTNEED); };
    return npy ? open_npy(std::move(mapped), options) : open_csv(bytes, of_text);
  });
  for (const std::string& choice : options.counts)
    source->counts.push_back(open_count(choice, *source));
  check_counts(source->counts);
  for (const std::string& choice : options.neighbours)
    source->neighbours.push_back(open_neighbours(choice, *source));
  if (!options.host_file.empty())
    source->hosts = read_host_file(options.host_file, *source, options.tell);
  return source;
}

}  // namespace laggard::importer
