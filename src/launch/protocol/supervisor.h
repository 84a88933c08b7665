// One host's part in one launch: it passes on the assignment, keeps its own roles running, and
// takes a place when it is invited to. The stores' hosts also watch the roles, replace them, and
// bring the run to its end. The coordinator has one that takes no place. The others report to those
// watchers through a tree, so that none hears from many. A state machine, for one thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "launch/protocol/platform.h"
#include "launch/protocol/replacer.h"

namespace laggard::launch {

struct Identity {
  std::string host;
  net::Address address;
  net::Address coordinator;
  uint64_t machine = 0;
  uint32_t rack = 0;
  uint64_t ring_folder = 0;  // As in wire::Arrival.
  std::optional<net::Time> booted_at{};

  bool coordinates() const { return address == coordinator; }
};

// What a host knows by itself.
struct Circumstances {
  std::optional<uint32_t> ring_set;
  wire::RankSpan ranks = {};
  wire::Sign processes = wire::NONE;       // Or RUNNING or ENDED.
  std::optional<net::Time> terminated_at;  // When it got SIGTERM.
  net::Time welcomed_at{};                 // When it last knew the coordinator to be there.
  bool has_stray_rings = false;            // It has yet to hear which launch some are of.
  bool may_be_killed = false;              // It is being suspended, or nobody explains a SIGTERM.
  const format::Alerts* told_alerts = nullptr;  // Only the coordinator tells the user of any.
  bool awaits_rows = false;  // The coordinator hears a host that has yet to keep its rows.
};

class Supervisor {
 public:
  Supervisor(net::Io& io, Platform& platform, Identity self, wire::Launch launch);

  // For what stores, aggregators and its own agent say.
  void on_role_message(const net::Address& from, net::Service service, std::string_view bytes);
  void on_message(const net::Address& from, const wire::Message& message);
  void on_tick(const Circumstances& circumstances);
  // Takes from `assignment` what is news, and acts on it.
  void learn(const wire::Assignment& assignment);
  // The same for what `change` makes of its own.
  void announce(const std::function<void(wire::Assignment&)>& change);
  // Its launch is from before a restart, and must not replace a later one's cluster file.
  void take_as_published() { published_ = cluster_of(launch_); }
  // The application is over.
  void end(bool is_hurried);
  // Passes on to the root that a host is gone. Only a watcher can.
  void tell_of(const tree::wire::Gone& gone) {
    if (prober_) prober_->tell_of(gone);
  }
  // For a job that may be about to be killed, or may go on.
  void plan_interim_trace();

  const wire::Launch& launch() const { return launch_; }
  const wire::Assignment& assignment() const { return launch_.assignment(); }
  uint64_t digest() const { return digests_.of_all(); }
  // Those that it reports to.
  const std::set<net::Address>& contacts() const { return contacts_; }
  bool has_kept_rows() const { return assignment().abandoned() && rows_ == Work::kDone; }
  bool has_released_ports() const { return has_released_ports_; }  // Since it is shelved.
  // Null on a host that does not watch.
  const Prober* prober() const { return prober_.get(); }
  // It has nothing left to do, but still answers.
  bool finished() const { return finished_; }
  // The launch runs and is saved, and no place is in question.
  bool is_calm() const;
  // Some host has stopped reporting. This lasts for over kVacancy.
  bool has_word_of_silence() const { return !finished_ && reports_.any(wire::BEREFT); }
  // As in net::Node.
  net::Time idle_until() const;

 private:
  enum class Work { kNotBegun, kBegun, kDone };

  void take_report(const net::Address& from, const wire::Report& report);
  void follow_assignment();
  void note_own_aggregators();
  void accept(const wire::Invitation& invitation);
  bool pass_down(const wire::Invitation& invitation);
  net::Time beat() const { return launch_.has_long_beat() ? tree::kLongBeat : kHostBeat; }
  net::Time next_beat() const;
  void hear_clock(int64_t ns);
  void advance();
  void notice_pause();
  // Reports to its contacts, with what has changed since `before`, and watches if that is its part.
  void report(const Digests* before = nullptr);
  void tell(const net::Address& to, wire::Report report);
  wire::Report answer_to(const wire::Report& question) const;
  // What the sender of `report` may lack: the changes since `before`, or else all its concerns.
  wire::Extract extract_for(const wire::Report& report, const wire::Concerns& concerns,
                            const Digests* before = nullptr) const;
  wire::Concerns concerns() const;
  void choose_contacts();
  wire::Report own_report() const;
  uint32_t own_signs() const;
  uint32_t signs() const;
  bool hears_running() const;
  void assign_duties();

  // The place of this host's first store, if it has one.
  std::optional<uint32_t> store_place() const;
  std::optional<uint32_t> replacement_place() const;
  bool watches() const { return self_.coordinates() || store_place() || replacement_place(); }
  net::Time alone_for() const;
  void watch();
  void follow_stores();
  void follow_replacement();
  void withdraw_rivals();
  bool replacement_may_start() const;

  // In supervisor_ending.cc.
  void notice_ending();
  void notice_desertion();
  bool root_should_end() const;
  bool should_abandon() const;
  void tend_shelved();
  void notice_giving_back();
  void notice_further_rows();
  bool should_keep_rows() const;
  void keep_rows();
  bool should_write() const;
  void write_trace();
  void copy_rows();
  void write_interim_trace();
  bool is_stranded() const;
  void write_whole_trace();
  void finish();

  net::Io& io_;
  Platform& platform_;
  const Identity self_;
  wire::Launch launch_;
  Digests digests_;  // Of its assignment.
  std::vector<uint32_t> own_aggregators_;
  Circumstances circumstances_;
  SupervisorReports reports_;
  Replacer replacer_;
  std::unique_ptr<Prober> prober_;
  std::vector<uint32_t> missed_;
  std::pair<uint32_t, uint64_t> confirmed_;  // The store and generation of a replacement here.
  // What its duties last followed from.
  std::optional<std::tuple<uint64_t, std::optional<uint32_t>, bool>> assigned_;
  std::set<net::Address> contacts_;
  size_t reach_ = 1;  // How many of its ancestors are among those. The watchers follow the last.
  net::Time reached_at_{};
  net::Time agent_is_lost_until_ = net::kAtOnce;
  net::Time bereft_until_ = net::kAtOnce;
  uint32_t reported_signs_ = 0;
  net::Cluster published_;

  net::Time awake_at_;
  net::Time reported_at_{};
  net::Time run_clock_ahead_{};                // It only follows that clock, and never sets it.
  std::optional<net::Time> unanswered_since_;  // By all of its contacts.
  net::Time watching_since_{};
  net::Time coordinator_heard_at_;
  net::Time running_at_;  // When a process was last known to run, or none to have ended.
  net::Time needed_at_;   // When it last had word of a running process, or from the coordinator.
  std::optional<net::Time> ending_at_;
  std::optional<net::Time> given_back_at_;  // It has had SIGTERM, and its processes have ended.
  bool has_had_sigterm_ = false;
  bool is_deserted_ = false;
  net::Time interim_at_ = net::kNoDeadline;  // When an interim trace is due.
  int64_t copied_rows_ns_ = 0;               // The latest such wish that it has met.
  std::optional<net::Time> closed_at_;       // When it learnt that the run is ended or abandoned.
  bool knows_all_rings_ = false;  // Its host has looked since the outcome, and has no stray ones.
  Work rows_ = Work::kNotBegun;
  bool has_run_since_keeping_ = false;  // Any of its processes.
  Work trace_ = Work::kNotBegun;
  net::Time next_whole_trace_at_ = net::kAtOnce;
  bool has_released_ports_ = false;
  bool finished_ = false;
};

}  // namespace laggard::launch
