#include "store/taken_log.h"

#include "model/error.h"
#include "store/client.h"
#include "store/session.h"

namespace laggard::store {
namespace {

// Long enough for the lease of a root that has only just died to run out.
constexpr net::Time kRound = 3 * kLease;
constexpr int kMostRounds = 20;
// Stores that have just come back know of no root. A live job's aggregators ask them at least once
// a second, and have so long to lead again before a stranger may take their run.
constexpr net::Time kRootsReturn = 2 * kLease;

}  // namespace

TakenLog::TakenLog(const net::Cluster& cluster, const std::string& run, bool is_own_job)
    : cluster_(cluster),
      run_(run),
      loop_(client_options(cluster)),
      proposer_(loop_, cluster.stores, run) {
  proposer_.campaign_last(is_own_job ? net::Time() : kRootsReturn);
  if (wait_for([this] { return leads(); })) return;
  Session session(cluster, run);
  session.find_saved();
  // While the stores cannot write, the lease may be this proposer's own.
  if (!session.reader().led() || !check_health(cluster, Look::kThorough).can_save())
    throw Error("cannot close run {}: two stores must take it; `laggard runs` says what they lack",
                run);
  throw Error("run {} is still being recorded; stop its aggregators first", run);
}

// The caller may have worked on the record for long, and nobody listened to the stores meanwhile.
void TakenLog::append(std::string_view manifest, std::string body, bool last) {
  proposer_.discount_pause(loop_.now() - listened_at_);
  proposer_.append(manifest, std::move(body), last);
  if (!wait_for([this] { return !proposer_.appending(); }) || !leads()) {
    throw Error("two stores did not confirm {} of run {}; try again", last ? "the end" : "a block",
                run_);
  }
}

// Stores that answer and can write are only slow.
bool TakenLog::wait_for(const std::function<bool()>& is_done) {
  for (int rounds = 0; !loop_.run_until(proposer_, is_done, kRound); ++rounds) {
    const Health health = check_health(cluster_, Look::kThorough, Runs::named(run_));
    if (rounds == kMostRounds || !health.may_save()) return false;
    if (proposer_.waits_for_rival()) return false;
  }
  listened_at_ = loop_.now();
  return true;
}

}  // namespace laggard::store
