#include "store/close.h"

#include <memory>
#include <optional>
#include <utility>

#include "format/budget.h"
#include "format/new_file.h"
#include "model/error.h"
#include "store/client.h"
#include "store/proposer.h"
#include "store/remains.h"

namespace laggard::store {
namespace {

namespace fs = std::filesystem;

// Long enough for the lease of a root that has only just died to run out.
constexpr net::Time kCloseTimeout = 3 * kLease;
constexpr int kMostRounds = 20;

Closed describe(const format::RecordHead& last, const std::string& run) {
  const format::Manifest manifest = manifest_of(last, run);
  Closed closed;
  closed.run = run;
  closed.steps = manifest.ledger().next_step();
  closed.had_ended = last.header.last != 0;
  closed.may_lack_windows = manifest.end().may_lack_windows();
  return closed;
}

format::Manifest end_after(const format::RecordHead& last, const std::string& run) {
  format::Manifest end;
  format::Ledger& ledger = *end.mutable_ledger() =
      format::ledger_at_the_end(manifest_of(last, run).ledger());
  ledger.set_bytes_before(ledger.bytes_before() + last.header.record_bytes());
  end.mutable_end()->set_how(format::End::CLOSED);
  return end;
}

}  // namespace

Closed close_run(const net::Cluster& cluster, const std::string& run) {
  Session session(cluster, run);
  const Mark saved = session.find_saved();
  if (saved.records() == 0) throw Error("the stores hold nothing of run {}", run);
  if (run == cluster.run && !cluster.run_identity.empty() &&
      identity_on_stores(session, run) != cluster.run_identity) {
    throw Error("the run {} on these stores is another one of the same name", run);
  }
  if (saved.ended()) return describe(session.read_last_head(saved), run);

  net::EventLoop loop(client_options(cluster));
  Proposer proposer(loop, cluster.stores, run);
  const auto leads = [&] { return proposer.role() == Proposer::Role::kLeading; };
  proposer.campaign();
  // Stores that answer and can write are only slow.
  const auto wait_for = [&](const std::function<bool()>& is_done) {
    for (int rounds = 0; !loop.run_until(proposer, is_done, kCloseTimeout); ++rounds) {
      const Health health = check_health(cluster, Look::kThorough, Runs::named(run));
      if (rounds == kMostRounds || !health.may_save()) return false;
      if (!leads() && health.run(run).has_root && proposer.epoch() == 0) return false;
    }
    return true;
  };
  if (!wait_for(leads)) {
    session.find_saved();
    // While the stores cannot write, the lease may be this proposer's own.
    if (!session.reader().led() || !check_health(cluster, Look::kThorough).can_save())
      throw Error(
          "cannot close run {}: two stores must take it; `laggard runs` says what they lack", run);
    throw Error("run {} is still being recorded; stop its aggregators first", run);
  }
  const format::RecordHead last = proposer.last_saved().value();
  Closed closed = describe(last, run);
  if (closed.had_ended) return closed;
  format::Manifest end = end_after(last, run);
  closed.may_lack_windows = session.reader().may_lack_records();
  end.mutable_end()->set_may_lack_windows(closed.may_lack_windows);
  proposer.append(end.SerializeAsString(), "", true);
  const auto settled = [&] { return !proposer.appending(); };
  if (!wait_for(settled) || !leads()) {
    throw Error("two stores did not confirm the end of run {}; try again", run);
  }
  return closed;
}

Closed close_from_folders(const std::vector<fs::path>& folders, std::string run,
                          const fs::path& out) {
  Remains remains(folders, InUse::kRefuse);
  run = remains.choose_run(run);
  remains.look_in_folders(run, "");
  if (remains.furthest().records() == 0)
    throw Error("these folders hold nothing saved of run {}", run);
  return write_trace_file(remains, out);
}

void copy_to_new_stores(Remains& remains, const std::vector<fs::path>& copies,
                        const std::function<void(const format::Manifest&)>& note) {
  std::vector<std::unique_ptr<Disk>> disks;
  std::vector<RunFiles> logs;
  logs.reserve(copies.size());
  for (const fs::path& folder : copies) {
    logs.emplace_back(*disks.emplace_back(open_data_folder(folder, Keeping::kScratch)),
                      remains.run());
  }
  RunState state;
  remains.read([&](const Remains::Record& record) {
    if (record.manifest.end().how() == format::End::CLOSED) return;
    note(record.manifest);
    const uint64_t offset = state.committed().bytes();
    *state.mutable_committed() = record.after;
    const std::string bytes = std::string(record.damage_before).append(record.bytes);
    for (RunFiles& log : logs) log.save(state, offset, bytes);
  });
}

Closed write_trace_file(Remains& remains, const fs::path& out,
                        const std::function<void(format::Manifest&)>& amend) {
  format::NewFile file(out);
  std::optional<format::RecordHead> last;
  const auto append = [&](std::string manifest, std::string_view body, bool is_end) {
    const auto previous = last ? std::optional(last->header) : std::nullopt;
    const std::string record = format::make_record(previous, manifest, body, is_end);
    file.append(record);
    last = {format::read_header(record).value(), std::move(manifest)};
  };
  remains.read([&](Remains::Record& taken) {
    auto& [damage, record, head, manifest, mark] = taken;
    if (!damage.empty()) {  // It stays as it is, and readers take what they can from it.
      file.append(damage);
      last.emplace().header.index = head.header.index - 1;
      last->header.self = head.header.previous;
    }
    const std::string before = manifest.SerializeAsString();
    if (amend) amend(manifest);
    std::string after = manifest.SerializeAsString();
    if (after != before || (last && last->header.self != head.header.previous)) {
      return append(std::move(after), record.substr(record.size() - head.header.body_bytes),
                    head.header.last != 0);
    }
    file.append(record);
    last = head;
  });
  if (!last && !remains.damage().empty()) throw Error("{}", remains.damage());
  if (!last) throw Error("nothing that was saved of run {} can be read", remains.run());
  const bool had_ended = last->header.last != 0;
  if (!had_ended) {
    format::Manifest end = end_after(*last, remains.run());
    end.mutable_end()->set_may_lack_windows(!remains.is_vouched_for());
    if (amend) amend(end);
    append(end.SerializeAsString(), "", true);
  }
  file.finish_durably();
  Closed closed = describe(*last, remains.run());
  closed.had_ended = had_ended;
  closed.is_from_copies = remains.has_copies();
  closed.damage = remains.damage();
  return closed;
}

}  // namespace laggard::store
