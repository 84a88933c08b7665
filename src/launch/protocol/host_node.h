// One host of a job: it tells the coordinator, through its crew, which launches have rings here,
// and has a supervisor for each launch. Once it knows a launch it no longer needs the coordinator,
// and says nothing to it while that is calm. A Node, so one thread.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "launch/protocol/crew_link.h"
#include "launch/protocol/supervisor.h"

namespace laggard::launch {

class HostNode final : public net::Node {
 public:
  // `launched` is how many hosts the launcher says there are, or zero. `memory` is what this host
  // last gave Platform::remember.
  HostNode(net::Io& io, Platform& platform, Identity self, uint32_t launched,
           const wire::Memory& memory);

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_gone(const net::Address& peer) override;
  void on_tick() override;
  net::Time idle_until() const override;
  // It goes on, because the signal may be for this host alone, and the job may yet need it.
  void on_stop_request() override;
  // The launcher wants its task to end, which says nothing about the application.
  void on_launcher_stop();
  // The batch system is about to stop the job, and may then kill it without another warning.
  void on_suspension();
  bool done() const override;
  // It has had no word that the application is over, which may yet start a launch.
  bool may_be_needed() const { return !application_ended_ && !terminated_at_; }
  // As the coordinator last said it, or zero.
  int64_t coordinators_process() const { return coordinators_process_; }
  // The coordinator is silent, while the rings of a launch without roles are filling, or may be on
  // other hosts.
  bool wants_coordinator() const { return wants_coordinator_; }

  // What a stand-in for the coordinator needs. Null unless this host is the heir.
  const wire::Job* inherited_job() const {
    return succession_.has_job() ? &succession_.job() : nullptr;
  }
  bool follows_stand_in() const { return succession_.has_begun(); }
  // No coordinator can come again, and a stand-in has started.
  void follow_stand_in();

 private:
  void take_seating(const wire::Seating& seating);
  void take_welcome(const wire::Welcome& welcome);
  void take_succession(const wire::Welcome& welcome);
  void join(const wire::Launch& launch);
  void rescue_orphans(const std::vector<wire::RingSet>& rings);
  void say_hello(const std::vector<wire::RingSet>& rings, bool is_calm);
  bool has_owner(uint32_t ring_set) const;
  bool is_rescued(uint32_t ring_set) const;
  void tell_coordinator();
  void drop_needless_links();
  void remember();
  net::Time calm_until() const;
  int64_t latest_roll_call_ns() const;

  net::Io& io_;
  Platform& platform_;
  Identity self_;
  const uint32_t launched_;
  CrewLink crew_;
  std::set<net::Address> dialled_;
  std::map<uint32_t, Supervisor> supervisors_;  // By launch.
  std::vector<uint32_t> owners_;                // The launch of each ring set, or zero.
  wire::Launch first_;                          // From which the others get their names.
  std::map<uint32_t, bool> orphans_;            // By ring set, whether its rescue is done.
  bool has_orphans_ = false;                    // Some of them have yet to be rescued.
  std::set<uint32_t> rescued_early_;  // While processes ran, so it is done again at their end.
  std::vector<net::Address> offers_;
  bool offers_more_ = false;  // Than a small launch needs. Other jobs may share the range of ports.
  std::set<uint32_t> given_back_;     // Launches whose addresses may be offered again.
  std::vector<uint64_t> remembered_;  // What would change if the memory did.

  std::string last_hello_;
  net::Time hello_at_{};
  bool hello_is_answered_ = false;
  // The launches whose rows are on disk, by its last hello and by the last that was answered.
  std::set<uint32_t> kept_as_told_;
  std::set<uint32_t> kept_as_answered_;
  int64_t roll_call_ns_ = 0;  // The latest that it has answered.
  net::Time hello_interval_ = kHostTick;
  net::Time welcomed_at_;  // By the coordinator or its stand-in.
  // By the coordinator alone. A stand-in never learns of the job's end, so it keeps no host
  // waiting.
  net::Time needed_at_;
  wire::Succession succession_;
  bool application_ended_ = false;
  int64_t coordinators_process_ = 0;
  bool wants_coordinator_ = false;
  bool over_ = false;
  std::optional<net::Time> terminated_at_;
  std::optional<net::Time> launcher_stopped_at_;
  net::Time flushes_until_ = net::kAtOnce;
};

}  // namespace laggard::launch
