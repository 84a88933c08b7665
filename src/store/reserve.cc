// A name is reserved by a promise that a store gives only if it has never given one for that run,
// and has no segment of it. Two sets of two stores share one, so at most one job gets two such
// promises.
#include "store/reserve.h"

#include "store/health_check.h"
#include "store/quorum.h"
#include "store/segment_names.h"
#include "store/session.h"

namespace laggard::store {
namespace {

// The application waits for this.
constexpr net::Time kPatience = std::chrono::seconds(3);
constexpr net::Time kAskInterval = std::chrono::milliseconds(50);

class Reserver : public net::Node {
 public:
  Reserver(net::Io& io, const net::Cluster& cluster, const std::string& run)
      : io_(io),
        run_(run),
        directory_(cluster.stores),
        quorum_(io, directory_, run),
        epoch_(number_after(0, io.random())),
        identity_(identity_digest(cluster.run_identity)) {}

  void on_message(const net::Address&, net::Service service, std::string_view bytes) override {
    if (service != net::Service::kStore) {
      const auto listing = parse_segment_message(service, bytes);
      taken_ |= listing && listing->run() == run_ &&
                listing->names_size() + listing->damaged_names_size() > 0;
      return;
    }
    const std::optional<Message> message = parse(bytes);
    if (!message || !message->has_status() || !quorum_.on_status(message->status())) return;
    const RunState& state = message->status().state();
    was_free_ |= state.committed().records() == 0 && state.promised() == 0;
    taken_ |=
        state.committed().records() > 0 || (state.promised() != 0 && state.promised() != epoch_);
  }

  void on_tick() override {
    Ask ask;
    ask.set_intent(Ask::RESERVE);
    ask.set_epoch(epoch_);
    ask.set_reserved_for(identity_);
    SegmentMessage list = segment_message(SegmentMessage::LIST, run_);
    list.set_last_rank(UINT32_MAX);
    for (uint32_t store = 0; store < kStores; ++store) {
      if (!quorum_.is_due(store, kAskInterval)) continue;
      send(io_, directory_.address(store), list);
      quorum_.ask(store, ask);
    }
  }

  Reservation outcome() const {
    if (taken_) return was_free_ ? Reservation::kContested : Reservation::kTaken;
    const auto promised = [&](const Status& status) { return status.state().promised() == epoch_; };
    if (quorum_.two(promised)) return Reservation::kReserved;
    const auto is_at_work = [&](const Status& status) {
      return promised(status) || status.promising();
    };
    return quorum_.two(is_at_work) ? Reservation::kUnsynced : Reservation::kUnanswered;
  }

  bool is_decided() const {
    return outcome() != Reservation::kUnanswered && outcome() != Reservation::kUnsynced;
  }

 private:
  net::Io& io_;
  const std::string run_;
  Directory directory_;
  Quorum quorum_;
  const uint64_t epoch_;
  const uint64_t identity_;
  bool taken_ = false;
  bool was_free_ = false;
};

}  // namespace

Reservations::Reservations(const net::Cluster& cluster)
    : cluster_(cluster), loop_(client_options(cluster)) {}

std::set<std::string> Reservations::namesakes_of(const std::string& name) {
  HealthCheck check(loop_, cluster_.stores, Look::kQuick, {name, name + '.'});
  loop_.run_until(check, std::bind_front(&HealthCheck::done, &check), HealthCheck::kPatience);
  std::set<std::string> names;
  for (uint32_t store = 0; store < kStores; ++store) {
    if (!check.answer(store)) continue;
    for (const auto& [run, entry] : check.answer(store)->runs) {
      const bool is_taken =
          entry.state().committed().records() > 0 || entry.state().promised() != 0;
      if (is_taken && entry.standing() != RunEntry::DISPUTED) names.insert(run);
    }
  }
  return names;
}

Reservation Reservations::reserve(const std::string& name) {
  Reserver reserver(loop_, cluster_, name);
  loop_.run_until(reserver, std::bind_front(&Reserver::is_decided, &reserver), kPatience);
  return reserver.outcome();
}

}  // namespace laggard::store
