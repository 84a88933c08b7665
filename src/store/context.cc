#include "store/context.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace laggard::store {
namespace {

// A replacement may be at an address that the cluster file still has for another store.
Directory directory_of(const StoreOptions& options) {
  std::vector<net::Address> listed = options.stores;
  if (!options.predecessor.empty()) listed.at(options.index) = options.predecessor;
  Directory directory(std::move(listed));
  directory.reconfigure(options.index, options.stores.at(options.index));
  return directory;
}

}  // namespace

uint64_t UnderWay::begin(net::Time now) {
  if (numbers_.empty()) since_ = now;
  return *numbers_.insert(++begun_).first;
}

void UnderWay::end(uint64_t number, net::Time now) {
  if (number == *numbers_.begin()) since_ = now;
  numbers_.erase(number);
}

Context::Context(net::Io& io, Disk& disk, StoreOptions options)
    : io(io), disk(disk), options(std::move(options)), directory(directory_of(this->options)) {}

void Context::perform(UnderWay& kind, std::function<void()> work,
                      std::function<void(const std::string&)> done) {
  if (stopping_) return;
  ++jobs_;
  net::offload_fallible(io, std::move(work),
                        [this, &kind, number = kind.begin(io.now()),
                         done = std::move(done)](const std::string& failure) {
                          --jobs_;
                          kind.end(number, io.now());
                          if (!stopping_) done(failure);
                        });
}

void Context::offload(std::function<void()> work, std::function<void(const std::string&)> done) {
  perform(reads_, std::move(work), std::move(done));
}

void Context::read(std::function<void()> work, std::function<void(bool)> done) {
  offload(std::move(work),
          [done = std::move(done)](const std::string& failure) { done(failure.empty()); });
}

void Context::try_to_write(std::function<void()> work,
                           std::function<void(const std::string&)> done) {
  perform(writes_, std::move(work), std::move(done));
}

void Context::write(std::function<void()> work, std::function<void(bool)> done) {
  try_to_write(std::move(work), [this, done = std::move(done)](const std::string& failure) {
    if (!failure.empty()) {
      if (disk_problem().empty()) spdlog::error("store {}: {}; retrying", options.index, failure);
      write_failure_ = failure;
      write_failed_at_ = io.now();
    }
    done(failure.empty());
  });
}

std::string_view Context::disk_problem() const {
  return io.now() - write_failed_at_ < 4 * kDiskRetry ? write_failure_ : std::string_view();
}

}  // namespace laggard::store
