// Reads arbitrary .lag files. Most mutations change one manifest or section and then put all sizes
// and checksums right, so that they reach the decoders; the rest are left for the checksums to
// catch. Every input is a plain .lag file, which the command line can open too.
#include <google/protobuf/stubs/logging.h>
#include <oneapi/tbb/global_control.h>
#include <nlohmann/json.hpp>

#include <cstdlib>
#include <random>

#include "analysis/report/report.h"
#include "format/file_log.h"
#include "model/error.h"
#include "query/counts.h"
#include "query/describe.h"
#include "query/export.h"
#include "query/lists.h"
#include "query/values.h"
#include "query/verify.h"

extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

namespace laggard::query {
namespace {

// A few bytes may validly describe gigabytes of zeros. Decoding those finds nothing new.
constexpr size_t kMostValues = 100'000;

struct Record {
  std::string manifest;
  std::vector<std::string> sections;
  bool last = false;
};

std::vector<Record> take_apart(std::string_view file) {
  std::vector<Record> records;
  for (auto header = format::read_header(file); header && header->record_bytes() <= file.size();
       header = format::read_header(file)) {
    Record& record = records.emplace_back();
    record.manifest = file.substr(sizeof *header, header->manifest_bytes);
    record.last = header->last != 0;
    std::string_view body =
        file.substr(sizeof *header + header->manifest_bytes, header->body_bytes);
    format::Manifest manifest;
    manifest.ParseFromString(record.manifest);
    for (const uint32_t bytes : manifest.block().section_bytes()) {
      body.remove_prefix(record.sections.emplace_back(body.substr(0, bytes)).size());
    }
    file.remove_prefix(header->record_bytes());
  }
  return records;
}

void describe_sections(Record& record) {
  format::Manifest manifest;
  if (!manifest.ParseFromString(record.manifest) || !manifest.has_block()) return;
  format::Block& block = *manifest.mutable_block();
  block.clear_section_bytes();
  block.clear_section_checksums();
  for (const std::string& section : record.sections) {
    block.add_section_bytes(section.size());
    block.add_section_checksums(format::checksum(section));
  }
  record.manifest = manifest.SerializeAsString();
}

std::string put_together(const std::vector<Record>& records) {
  std::string file;
  std::optional<format::RecordHeader> previous;
  for (const Record& record : records) {
    std::string body;
    for (const std::string& section : record.sections) body += section;
    const std::string bytes = format::make_record(previous, record.manifest, body, record.last);
    previous = format::read_header(bytes);
    file += bytes;
  }
  return file;
}

void mutate(std::string& bytes) {
  const size_t size = bytes.size();
  bytes.resize(size + 64);
  bytes.resize(LLVMFuzzerMutate(reinterpret_cast<uint8_t*>(bytes.data()), size, bytes.size()));
}

std::string mutated(std::string file, std::minstd_rand& random) {
  std::vector<Record> records = take_apart(file);
  if (records.empty() || random() % 16 == 0) {
    mutate(file);
    return file;
  }
  Record& record = records[random() % records.size()];
  if (record.sections.empty() || random() % 4 == 0) {
    mutate(record.manifest);
  } else {
    mutate(record.sections[random() % record.sections.size()]);
    describe_sections(record);
  }
  return put_together(records);
}

void require(bool holds) {
  if (!holds) std::abort();
}

void read_manifests(const Trace& trace) {
  require(!describe_trace(trace).dump().empty());
  uint64_t step = 0;
  for (const Window& window : trace.windows()) {
    require(window.steps.first == step && window.steps.count > 0);
    require(!describe_window(trace, window).dump().empty());
    step = window.steps.end();
  }
  find_damage(trace, Thoroughness::kChecksums);
}

void read_block(const Trace& trace, size_t block) {
  Selection selection = Selection::all(trace);
  selection.steps = trace.block(block).steps();
  const BlockLists lists(trace, block, selection);
  for (const Window& window : trace.windows(selection.steps)) {
    if (!window.saved()) continue;
    lists.for_each(window, ListKind::kRegions, [&](const List& list) {
      for (const RankValue& entry : list.tally.slowest()) {
        require(entry.rank < trace.ranks() && entry.ns >= 0);
      }
    });
  }
  const auto check = [](const Portion& portion) {
    for (const double ns : portion.ns) require(!(ns < 0));
  };
  for_each_portion(trace, selection, /*with_errors=*/true, check);
  for_each_portion_of_counts(trace, selection, check);
}

void export_one_rank(const Trace& trace) {
  const Selection selection = select(trace, {"0-1", "0", {}});
  export_csv(trace, selection, [](std::string_view) {});
  std::string json;
  export_perfetto(trace, selection, [&](std::string_view bytes) { json += bytes; });
  require(nlohmann::json::accept(json));
}

void analyse(const Trace& trace) {
  const analysis::Report report(trace, Selection::all(trace));
  require(!to_json(report).dump().empty());
  require(!to_terminal(to_document(report, "fuzzed", 5), &report.timeline).empty());
}

// Refusing with an Error is right for any input. Any other exception is a finding.
template <typename Read>
void allowing_refusal(Read read) {
  try {
    read();
  } catch (const Error&) {
    return;
  }
}

void read_file(std::string file) {
  const Trace trace(format::open_memory_log(std::make_shared<std::string>(std::move(file))));
  read_manifests(trace);
  if (trace.windows().size() * trace.ranks() *
          (trace.regions().size() + trace.counts().size() + 1) >
      kMostValues)
    return;
  for (size_t block = 0; block < trace.block_count(); ++block) {
    allowing_refusal([&] { read_block(trace, block); });
  }
  allowing_refusal([&] { analyse(trace); });
  export_one_rank(trace);
}

}  // namespace
}  // namespace laggard::query

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  static const tbb::global_control one_thread(tbb::global_control::max_allowed_parallelism, 1);
  google::protobuf::SetLogHandler(nullptr);
  return 0;
}

extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size,
                                          unsigned seed) {
  std::minstd_rand random(seed);
  const std::string file = laggard::query::mutated({data, data + size}, random);
  return file.copy(reinterpret_cast<char*>(data), max_size);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  laggard::query::allowing_refusal([&] { laggard::query::read_file({data, data + size}); });
  return 0;
}
