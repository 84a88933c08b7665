#include "salvage/wholeness.h"

#include "model/check.h"
#include "model/error.h"
#include "salvage/salvage.h"
#include "store/continued_log.h"
#include "store/remains.h"
#include "tree/schedule/pace.h"

namespace laggard::salvage {
namespace {

constexpr const char* kLacksRows =
    "the trace lacks its last steps, because some hosts' rows have not come or could not be read. "
    "They keep them on disk when they can";

format::Manifest manifest_or_none(const std::optional<format::RecordHead>& head,
                                  const std::string& run) {
  return head ? store::manifest_of(*head, run) : format::Manifest();
}

// Writes into each new record what the trace may lack. Only the end changes in size.
class MarkingLog final : public store::LogWriter {
 public:
  struct Enough : std::exception {};

  MarkingLog(const KeptRows& rows, bool is_vouched_for, store::LogWriter& log, Reach reach)
      : log_(log),
        reach_(reach),
        run_(rows.run()),
        may_lack_windows_(rows.have_freed_anything() &&
                          (!is_vouched_for || rings_know_more(rows, log))),
        lacks_ranks_(!covers_all_lives(rows, log) || may_go_on(rows) ||
                     !needed_but_unread(rows, /*covers_all=*/true).empty()),
        is_damaged_(!rows.doubt().empty()),
        known_steps_(manifest_or_none(log.last_saved(), run_).ledger().next_step()) {}

  uint64_t epoch() const override { return log_.epoch(); }
  const std::optional<format::RecordHead>& first_saved() const override {
    return log_.first_saved();
  }
  const std::optional<format::RecordHead>& last_saved() const override { return log_.last_saved(); }
  bool appending() const override { return log_.appending(); }

  void append(std::string_view bytes, std::string body, bool last) override {
    format::Manifest manifest;
    LAGGARD_CHECK(manifest.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
    if (last ? reach_ != Reach::kEnd : reach_ == Reach::kWholeSteps && gives_up_rows(manifest))
      throw Enough();
    if (manifest.has_block()) mark_gaps(*manifest.mutable_block());
    if (manifest.has_end()) mark_end(manifest, body.size());
    log_.append(manifest.SerializeAsString(), std::move(body), last);
  }

 private:
  // To the tree, a row that was freed looks like one that was dropped.
  void mark_gaps(format::Block& block) {
    for (format::Gap& gap : *block.mutable_gaps()) {
      gave_up_rows_ |= gap.cause() == format::Gap::MISSING;
      if (!may_lack_windows_ || gap.first_step() != known_steps_) continue;
      known_steps_ += gap.steps();
      if (gap.cause() == format::Gap::RING_FULL) gap.set_cause(format::Gap::OUT_OF_REACH);
    }
  }

  void mark_end(format::Manifest& manifest, size_t body_bytes) const {
    format::End& end = *manifest.mutable_end();
    end.set_may_lack_windows(may_lack_windows_);
    end.set_may_lack_rows(is_damaged_ ||
                          (lacks_ranks_ && (end.how() != format::End::FINISHED || gave_up_rows_)));
    const uint64_t budget_bytes = manifest_or_none(first_saved(), run_).header().budget_bytes();
    const auto fits = [&] {
      return manifest.ledger().bytes_before() + sizeof(format::RecordHeader) +
                 manifest.ByteSizeLong() + body_bytes <=
             budget_bytes;
    };
    if (!fits()) manifest.clear_header_copy();
    if (!fits()) end.clear_whereabouts();
  }

  store::LogWriter& log_;
  const Reach reach_;
  const std::string run_;
  const bool may_lack_windows_;
  const bool lacks_ranks_;
  const bool is_damaged_;
  uint64_t known_steps_;  // From here on, gaps may stand for windows that were saved.
  bool gave_up_rows_ = false;
};

}  // namespace

bool gives_up_rows(const format::Manifest& manifest) {
  return std::ranges::count(manifest.block().gaps(), format::Gap::MISSING, &format::Gap::cause) > 0;
}

bool rings_know_more(const KeptRows& rows, const store::LogWriter& log) {
  const format::Manifest last = manifest_or_none(log.last_saved(), rows.run());
  tree::wire::Schedule cut;
  if (last.has_exhausted() || last.has_end() || !cut.ParseFromString(last.ledger().cut()))
    return false;
  return rows.have_freed_past(tree::schedule_of(cut), last.ledger().next_step());
}

bool may_fill_last_gap(const KeptRows& rows, const store::LogWriter& log) {
  const format::Manifest last = manifest_or_none(log.last_saved(), rows.run());
  const format::Ledger& ledger = last.ledger();
  tree::wire::Schedule cut;
  return gives_up_rows(last) && ledger.saved_through() < ledger.next_step() &&
         cut.ParseFromString(ledger.cut()) &&
         !rows.only_best().have_freed_past(tree::schedule_of(cut), ledger.saved_through());
}

// A rank that was sealed while it ran may have been sealed again.
std::string needed_but_unread(const KeptRows& rows, bool covers_all) {
  const auto is_final = [&](const auto& entry) { return rows.has_ends_of({entry.first, 1}); };
  return covers_all && std::ranges::all_of(rows.processes(), is_final) ? "" : rows.unread();
}

void salvage_and_mark(const KeptRows& rows, bool is_vouched_for, store::LogWriter& log,
                      Reach reach) try {
  MarkingLog marking(rows, is_vouched_for, log, reach);
  salvage(rows, marking);
} catch (const MarkingLog::Enough&) {
  return;
}

// Rows that may be another attempt's must replace nothing.
bool can_fill_gap(const KeptRows& rows, store::LogWriter& log, const format::Manifest& next,
                  bool is_last_gap) {
  if (!gives_up_rows(next) || !log.first_saved()) return false;
  const JobMarks job = rows.job_in(log);
  const auto is_sure = [&](const auto& entry) {
    return (rows.has_ends_of({entry.first, 1}) || (is_last_gap && entry.second.doubt.empty())) &&
           job.surely_owns(entry.second);
  };
  return std::ranges::all_of(rows.processes(), is_sure) &&
         !rings_know_more(rows.only_best(), log) && covers_all_lives(rows, log);
}

void require_rows_in(format::LogSource& trace, const std::function<KeptRows()>& read_rows) {
  std::optional<KeptRows> rows;
  store::ContinuedLog log;
  for (const format::RecordHead& head : trace.heads(0)) {
    if (const format::Manifest next = store::manifest_of(head, ""); gives_up_rows(next)) {
      if (!rows) rows = read_rows();
      if (!rows->unread().empty())
        throw Error("the trace lacks steps, and some kept rows cannot be read: {}", rows->unread());
      if (can_fill_gap(*rows, log, next)) throw Error("the trace lacks steps whose rows were kept");
    }
    log.note(head);
  }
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

}  // namespace laggard::salvage
