#include "store/fetcher.h"

#include <algorithm>
#include <utility>

namespace laggard::store {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kMostAttempts = 2 * kStores;
constexpr net::Time kLeastPatience = 200ms;
// Also for a transfer that has begun, since TCP halts for a while after a lost packet.
constexpr net::Time kMostPatience = 1s;
constexpr net::Time kSlowTransfer = 2s;
// The bytes that arrive may be those of other answers, and its own request lost.
constexpr net::Time kLongestTransfer = 2min;

bool asks_the_same(const Read& a, const Read& b) {
  return a.run() == b.run() && a.kind() == b.kind() && a.offset() == b.offset() &&
         a.end() == b.end() && a.vote_chain() == b.vote_chain() && a.origin() == b.origin();
}

}  // namespace

Fetcher::Fetcher(net::Io& io, const Directory& directory, std::optional<uint32_t> except)
    : io_(io), directory_(directory), except_(except), source_(0), patience_(kLeastPatience) {
  prefer(io.random() % kStores);
}

void Fetcher::prefer(uint32_t store) { source_ = store == except_ ? (store + 1) % kStores : store; }

void Fetcher::fetch(Read read, Accept accept) {
  read.set_origin(origin_);
  if (read.vote_chain() == 0) read.set_vote_chain(end_chain_);
  read.set_wants_word(true);
  if (result_ != Result::kMissing || total_ != 0 || !asks_the_same(read, read_)) {
    read_ = std::move(read);
    renew_id();
  }
  accept_ = std::move(accept);
  bytes_.clear();
  total_ = 0;
  attempts_ = 0;
  result_ = Result::kMissing;
  request();
}

void Fetcher::renew_id() {
  read_.set_id(io_.random());
  asked_at_ = {};
}

void Fetcher::fetch_head(const std::string& run, uint64_t offset,
                         std::function<void(format::RecordHead)> take) {
  const auto accept = [take = std::move(take)](std::string& bytes) {
    std::string_view rest = bytes;
    std::optional<format::RecordHead> head = take_head(rest);
    if (head) take(std::move(*head));
    return head.has_value();
  };
  fetch(read_request(run, Read::HEADS, offset, offset + 1), accept);
}

// The id stays the same from store to store, so a slow store's answer is still welcome.
void Fetcher::request() {
  Message message;
  Read& read = *message.mutable_read() = read_;
  if (!bytes_.empty()) {
    read.set_kind(Read::RANGE);
    read.set_offset(read_.offset() + bytes_.size());
    read.set_end(read_.offset() + total_);
  }
  if (!asked_at_[source_]) asked_at_[source_] = io_.now();
  silent_at_ = io_.now() + std::min(patience_ * (1 << (attempts_ / 2)), kMostPatience);
  send(io_, directory_.address(source_), message);
}

// To ask again while an answer is arriving would only put a second copy on the same link.
net::Time Fetcher::deadline() const {
  net::Time deadline = silent_at_;
  for (uint32_t store = 0; store < kStores; ++store) {
    const std::optional<net::Time>& asked_at = asked_at_[store];
    const net::Time moved_at = io_.receiving_at(directory_.address(store));
    if (!asked_at || moved_at < *asked_at) continue;
    deadline = std::max(deadline, std::min(moved_at, *asked_at + kLongestTransfer) + kMostPatience);
  }
  return deadline;
}

void Fetcher::try_next_store() {
  prefer((source_ + 1) % kStores);
  if (++attempts_ < kMostAttempts) return request();
  cancel();
  bytes_ = std::string();
}

bool Fetcher::on_data(const net::Address& from, Data& data) {
  if (!busy() || data.id() != read_.id()) return false;
  if (data.working()) {  // There are enough attempts left to come back to it.
    attempts_ = std::min(attempts_, kMostAttempts - kStores - 1);
    return true;
  }
  if (data.data().empty() || data.total() > kMaxRecordBytes) {
    if (from == directory_.address(source_)) try_next_store();
    return true;
  }
  prefer(directory_.store_at(from).value_or(source_));
  const net::Time took = io_.now() - asked_at_[source_].value_or(io_.now());
  patience_ = std::clamp(2 * took, kLeastPatience, kMostPatience);
  renew_id();
  if (bytes_.empty()) {
    total_ = data.total();
    bytes_ = std::move(*data.mutable_data());
    bytes_.reserve(total_);
  } else {
    bytes_ += data.data();
  }
  if (bytes_.size() < total_) {
    request();
  } else if (std::string whole = std::exchange(bytes_, {}); accept_(whole)) {
    result_ = Result::kAccepted;
    cancel();
  } else {
    result_ = Result::kDamaged;
    try_next_store();
  }
  return true;
}

void Fetcher::on_tick() {
  if (!busy()) return;
  if (io_.now() >= deadline()) return try_next_store();
  if (io_.now() - asked_at_[source_].value_or(io_.now()) >= kSlowTransfer) race_another_store();
}

// The thin link may be that store's own. If it is this node's, each race is a piece wasted.
void Fetcher::race_another_store() {
  has_raced_[source_] = true;
  for (uint32_t store = 0; store < kStores; ++store) {
    if (store == except_ || has_raced_[store] || asked_at_[store]) continue;
    has_raced_[store] = true;
    source_ = store;
    return request();
  }
}

Read read_request(const std::string& run, Read::Kind kind, uint64_t offset, uint64_t end) {
  Read read;
  read.set_run(run);
  read.set_kind(kind);
  read.set_offset(offset);
  read.set_end(end);
  return read;
}

Read vote_request(const std::string& run, const Vote& vote) {
  const Mark& mark = vote.mark();
  Read read = read_request(run, Read::RANGE, mark.bytes() - mark.last_bytes(), mark.bytes());
  read.set_vote_chain(mark.chain());
  return read;
}

}  // namespace laggard::store
