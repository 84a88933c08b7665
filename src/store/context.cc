#include "store/context.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>

namespace laggard::store {

Context::Context(net::Io& io, Disk& disk, StoreOptions options)
    : io(io), disk(disk), options(std::move(options)), directory(this->options.stores) {}

void Context::offload(std::function<void()> work, std::function<void(const std::string&)> done) {
  if (stopping_) return;
  ++jobs_;
  auto failure = std::make_shared<std::string>();
  io.offload(
      [work = std::move(work), failure] {
        try {
          work();
        } catch (const std::exception& error) {
          *failure = error.what();
        }
      },
      [this, done = std::move(done), failure] {
        --jobs_;
        if (!stopping_) done(*failure);
      });
}

void Context::read(std::function<void()> work, std::function<void(bool)> done) {
  offload(std::move(work),
          [done = std::move(done)](const std::string& failure) { done(failure.empty()); });
}

void Context::write(std::function<void()> work, std::function<void(bool)> done) {
  offload(std::move(work), [this, done = std::move(done)](const std::string& failure) {
    if (!failure.empty()) {
      if (disk_problem().empty()) spdlog::error("store {}: {}; retrying", options.index, failure);
      write_failure_ = failure;
      write_failed_at_ = io.now();
    }
    done(failure.empty());
  });
}

bool Context::retries_a_write() const {
  return !write_failure_.empty() && io.now() - write_failed_at_ < 4 * kDiskRetry;
}

std::string Context::disk_problem() const { return retries_a_write() ? write_failure_ : ""; }

}  // namespace laggard::store
