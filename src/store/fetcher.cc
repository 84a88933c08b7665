#include "store/fetcher.h"

#include <utility>

namespace laggard::store {
namespace {

constexpr uint32_t kMostAttempts = 2 * kStores;
constexpr net::Time kFirstPatience = std::chrono::milliseconds(200);

}  // namespace

Fetcher::Fetcher(net::Io& io, const Directory& directory, std::optional<uint32_t> except)
    : io_(io), directory_(directory), except_(except), source_(0) {
  prefer(io.random() % kStores);
}

void Fetcher::prefer(uint32_t store) { source_ = store == except_ ? (store + 1) % kStores : store; }

void Fetcher::fetch(Read read, Accept accept) {
  read_ = std::move(read);
  read_.set_id(io_.random());
  accept_ = std::move(accept);
  bytes_.clear();
  attempts_ = 0;
  result_ = Result::kMissing;
  request();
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
  deadline_ = io_.now() + kFirstPatience * (1 << (attempts_ / 2));
  send(io_, directory_.address(source_), message);
}

void Fetcher::try_next_store() {
  prefer((source_ + 1) % kStores);
  if (++attempts_ < kMostAttempts) return request();
  cancel();
  bytes_ = std::string();
}

bool Fetcher::on_data(const net::Address& from, Data& data) {
  if (!busy() || data.id() != read_.id()) return false;
  if (data.data().empty() || data.total() > kMaxRecordBytes) {
    if (from == directory_.address(source_)) try_next_store();
    return true;
  }
  prefer(directory_.store_at(from).value_or(source_));
  read_.set_id(io_.random());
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
  if (busy() && io_.now() >= deadline_) try_next_store();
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
