#include "launch/wholeness.h"

#include "model/error.h"
#include "tree/schedule/pace.h"

namespace laggard::launch {
namespace {

constexpr const char* kLacksRows =
    "the trace lacks its last steps, because some hosts' rows have not come or could not be read. "
    "They "
    "keep them on disk when they can";

}  // namespace

bool rings_know_more(const KeptRows& rows, const format::Manifest& last) {
  tree::wire::Schedule cut;
  if (last.has_exhausted() || last.has_end() || !cut.ParseFromString(last.ledger().cut()))
    return false;
  return rows.released.passes(tree::schedule_of(cut), last.ledger().next_step());
}

void Marker::note_saved(const format::Manifest& manifest) {
  known_steps_ = manifest.ledger().next_step();
  rings_know_more_ = rings_know_more(rows_, manifest);
  has_end_ = manifest.has_end();
}

void Marker::note_word_of_stores(bool vouches) {
  may_lack_windows_ = !has_end_ && rows_.released.anything && (!vouches || rings_know_more_);
}

void Marker::mark(format::Manifest& manifest) {
  if (manifest.has_header()) budget_bytes_ = manifest.header().budget_bytes();
  if (manifest.has_end() && !has_end_) mark_end(manifest);
  for (const format::Gap& gap : manifest.block().gaps())
    gave_up_rows_ |= gap.cause() == format::Gap::MISSING && gap.first_step() >= known_steps_;
  if (!may_lack_windows_ || !manifest.has_block()) return;
  // To the tree, a row that was freed looks like one that was dropped.
  for (format::Gap& gap : *manifest.mutable_block()->mutable_gaps()) {
    if (gap.first_step() != known_steps_) continue;
    known_steps_ += gap.steps();
    if (gap.cause() == format::Gap::RING_FULL) gap.set_cause(format::Gap::OUT_OF_REACH);
  }
}

void Marker::mark_end(format::Manifest& manifest) const {
  format::End& end = *manifest.mutable_end();
  end.set_may_lack_windows(may_lack_windows_);
  const bool is_cut_short = end.how() != format::End::FINISHED || gave_up_rows_;
  end.set_may_lack_rows(end.how() == format::End::CLOSED ||
                        (is_cut_short && !rows_.are_of_all_ranks()));
  const auto fits = [&] {
    return manifest.ledger().bytes_before() + sizeof(format::RecordHeader) +
               manifest.ByteSizeLong() <=
           budget_bytes_;
  };
  if (!fits()) manifest.clear_header_copy();
  if (!fits()) end.clear_whereabouts();
}

std::vector<std::string> doubts_about(const format::End& end) {
  std::vector<std::string> doubts;
  if (end.may_lack_windows()) {
    doubts.emplace_back(
        "saved windows may be missing from the trace, because it takes two current stores to be "
        "sure of them, and neither they nor their folders could be reached");
  }
  if (end.may_lack_rows()) doubts.emplace_back(kLacksRows);
  return doubts;
}

void require_whole(const query::Trace& trace, const std::string& identity) {
  if (!identity.empty() && trace.header().identity() != identity)
    throw Error("the trace is that of another run of the same name");
  if (!trace.ended()) throw Error("the trace was copied without its end");
  std::vector<std::string> doubts = doubts_about(*trace.end());
  // No root has seen such a run out, so there are rows somewhere.
  if (trace.end()->how() == format::End::CLOSED && !trace.end()->may_lack_rows())
    doubts.emplace_back(kLacksRows);
  if (!doubts.empty()) throw Error("{}", fmt::join(doubts, "; also, "));
}

}  // namespace laggard::launch
