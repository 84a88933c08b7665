// How the stores' hosts fill a place that has fallen silent. One thread.
//
// No choice here can make a trace wrong. The stores fence a store that is replaced, and a second
// aggregator in one place is no worse than one that has restarted. What must not happen is that two
// stores start afresh at once. So a replacement waits until both other stores' hosts know it as the
// only replacement: any two replacements have one such host in common, and it cannot say that of
// both.
#pragma once

#include <map>
#include <vector>

#include "launch/protocol/extract.h"
#include "launch/protocol/prober.h"
#include "launch/protocol/supervisor_reports.h"

namespace laggard::launch {

class Replacer {
 public:
  // `self` is this supervisor's address.
  Replacer(net::Io& io, const wire::Launch& launch, const Digests& digests,
           const SupervisorReports& reports, net::Address self);

  // The places that have been silent for too long.
  std::vector<uint32_t> missed(const Prober& prober) const;
  // Invites a host to each place that two stores' hosts miss, if this is the first of them,
  // and a host without a store to take one of two that are here. The coordinator decides alone, but
  // only on aggregators.
  void invite(const Prober& prober);

  // Whether this host may take the place that it is invited to.
  bool may_accept(const wire::Invitation& invitation) const;
  bool replacement_is_confirmed(uint32_t store) const;

 private:
  struct Invited {
    net::Address supervisor;
    net::Time at{};
  };

  void send_invitation(uint32_t place, const SupervisorReports::Sender& host);
  void part_stores(const Prober& prober);
  std::optional<uint32_t> crowded_store(const Prober& prober) const;
  bool decides_on(uint32_t place) const;
  const SupervisorReports::Sender* choose_for(uint32_t place, bool must_be_apart = false) const;

  net::Io& io_;
  const wire::Launch& launch_;
  const Digests& digests_;
  const SupervisorReports& reports_;
  const net::Address self_;
  std::map<uint32_t, Invited> invited_;  // By place.
  std::optional<net::Time> could_part_since_;
  net::Time parting_patience_ = kInvitationRetry;
};

}  // namespace laggard::launch
