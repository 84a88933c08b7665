#include "format/description.h"

#include <boost/algorithm/hex.hpp>

#include <algorithm>

#include "format/record.h"
#include "model/error.h"
#include "model/sequences.h"

namespace laggard::format {
namespace {

// For the command, and again for the tags.
constexpr uint64_t kMostBytes = 2000;
constexpr uint64_t kPartsOfBudget = 200;
constexpr std::string_view kCutMark = "...";

}  // namespace

std::string to_word(Description description, uint64_t budget_bytes) {
  const size_t most = std::min(kMostBytes, budget_bytes / kPartsOfBudget);
  if (sum_of(description.tags(), [](const std::string& of) { return of.size() + 1; }) > most)
    throw Error("the tags are too long: this trace has room for {} bytes of them", most);
  if (description.command().size() > most)
    description.set_command(description.command().substr(0, most).append(kCutMark));
  return boost::algorithm::hex(description.SerializeAsString());
}

void describe_if_due(const std::string& word, const Header& header, Manifest& manifest) try {
  const bool is_first = manifest.has_block() && manifest.block().first_step() == 0;
  if (word.empty() || !(is_first || manifest.has_end())) return;
  if (!manifest.mutable_description()->ParseFromString(boost::algorithm::unhex(word)) ||
      manifest.ledger().bytes_before() + sizeof(RecordHeader) + manifest.ByteSizeLong() >
          header.budget_bytes())
    manifest.clear_description();
} catch (const boost::algorithm::hex_decode_error&) {
  manifest.clear_description();
}

}  // namespace laggard::format
