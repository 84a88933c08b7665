#include "store/close.h"

#include <utility>
#include <vector>

#include "format/budget.h"
#include "format/first_record.h"
#include "format/new_file.h"
#include "model/error.h"
#include "store/continued_log.h"
#include "store/remains.h"
#include "store/taken_log.h"

namespace laggard::store {
namespace {

Closed describe(const format::RecordHead& last, const std::string& run, bool had_ended) {
  const format::Manifest manifest = manifest_of(last, run);
  Closed closed;
  closed.run = run;
  closed.steps = manifest.ledger().next_step();
  closed.had_ended = had_ended;
  closed.end = manifest.end();
  return closed;
}

bool has_end(const LogWriter& log) { return log.last_saved() && log.last_saved()->header.last; }

Closed end_log(LogWriter& log, const std::string& run, bool is_vouched_for, const GoOn& go_on) {
  const bool had_ended = has_end(log);
  const bool had_rows = !had_ended && go_on && go_on(log, is_vouched_for);
  if (!log.last_saved()) throw Error("nothing that was saved of run {} can be read", run);
  if (!has_end(log)) {
    const format::RecordHead& last = *log.last_saved();
    format::Manifest end;
    format::Ledger& ledger = *end.mutable_ledger() =
        format::ledger_at_the_end(manifest_of(last, run).ledger());
    ledger.set_bytes_before(ledger.bytes_before() + last.header.record_bytes());
    end.mutable_end()->set_how(format::End::CLOSED);
    end.mutable_end()->set_may_lack_windows(!is_vouched_for);
    end.mutable_end()->set_may_lack_rows(had_rows);
    log.append(end.SerializeAsString(), "", true);
  }
  return describe(*log.last_saved(), run, had_ended);
}

// A root needs the header. If the damage has taken the second record too, nothing proves the bytes
// of the first, so the file keeps them as they are. But what it says can be found as readers do.
class LostFirstRecord {
 public:
  // Before `log` takes `record`.
  void recover(const Remains::Record& record, ContinuedLog& log) {
    if (log.first_saved() || record.head.header.index == 0) return;
    const bool is_earliest = !log.last_saved();
    if (is_earliest) remains_ = record.damage_before;
    if (!is_earliest && !record.manifest.has_header_copy()) return;
    if (auto first = format::rebuild_first_record(remains_, std::span(&record.head, 1)))
      log.note_first(*std::move(first));
  }

 private:
  std::string remains_;
};

}  // namespace

Closed close_run(const net::Cluster& cluster, const std::string& run, const GoOn& go_on,
                 const std::function<bool()>& has_rows) {
  Session session(cluster, run);
  const Mark saved = session.find_saved();
  if (saved.records() == 0 && !(has_rows && has_rows()))
    throw Error("the stores hold nothing of run {}", run);
  if (saved.records() > 0 && run == cluster.run && !cluster.run_identity.empty() &&
      identity_on_stores(session, run) != cluster.run_identity) {
    throw Error("the run {} on these stores is another one of the same name", run);
  }
  if (saved.ended()) return describe(session.read_last_head(saved), run, /*had_ended=*/true);
  TakenLog log(cluster, run);
  return end_log(log, run, !session.reader().may_lack_records(), go_on);
}

Closed write_trace_file(Remains& remains, const std::filesystem::path& out, const GoOn& go_on,
                        const GivesWay& gives_way) {
  format::NewFile file(out);
  ContinuedLog log([&](std::string_view record) { file.append(record); });
  std::optional<bool> had_rows;
  bool is_doubted = false;
  bool has_given_way = false;
  LostFirstRecord first_record;
  const auto take = [&](const Remains::Record& record, const format::End* end) {
    first_record.recover(record, log);
    has_given_way = has_given_way || (gives_way && record.damage_before.empty() &&
                                      gives_way(log, record.manifest, end));
    if (has_given_way) return;
    if (go_on && record.manifest.end().how() == format::End::CLOSED) {
      had_rows = go_on(log, !is_doubted);
      if (*had_rows) return;
    }
    // Damage stays as it is, and readers take what they can from it.
    file.append(record.damage_before);
    file.append(record.bytes);
    log.note(record.head);
  };
  std::vector<std::pair<Remains::Record, std::string>> held;  // With its bytes.
  const auto take_held = [&](const format::End* end) {
    for (auto& [record, bytes] : std::exchange(held, {})) {
      record.bytes = bytes;
      take(record, end);
    }
  };
  remains.read([&](Remains::Record& record) {
    if (record.manifest.has_block() && record.head.header.body_bytes == 0 &&
        record.damage_before.empty()) {
      held.emplace_back(record, record.bytes);
      return;
    }
    const bool is_close = record.manifest.end().how() == format::End::CLOSED;
    is_doubted = is_close && record.manifest.end().may_lack_windows();
    take_held(record.manifest.has_end() ? &record.manifest.end() : nullptr);
    take(record, nullptr);
  });
  take_held(nullptr);
  if (!log.last_saved() && !go_on && !remains.damage().empty()) throw Error("{}", remains.damage());
  const GoOn go_on_once = had_rows ? [&](LogWriter&, bool) { return *had_rows; } : go_on;
  Closed closed = end_log(log, remains.run(), remains.is_vouched_for() && !is_doubted, go_on_once);
  closed.had_ended &= had_rows != true;
  file.finish_durably();
  closed.is_from_copies = remains.has_copies();
  closed.damage = remains.damage();
  return closed;
}

}  // namespace laggard::store
