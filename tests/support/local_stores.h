// For tests and benchmarks: three stores on loopback in a temporary folder, and a blocking writer.
// One thread at a time.
#pragma once

#include <array>
#include <cstdlib>
#include <memory>
#include <thread>

#include "model/error.h"
#include "store/proposer.h"
#include "store/session.h"
#include "store/store.h"

namespace laggard::store {

class LocalStores {
 public:
  // Takes the sizes and paces from `tuning`.
  explicit LocalStores(StoreOptions tuning) : tuning_(std::move(tuning)) {
    std::string pattern = std::filesystem::temp_directory_path() / "laggard-stores-XXXXXX";
    if (mkdtemp(pattern.data()) == nullptr) throw Error("cannot create {}", pattern);
    folder_ = pattern;
    cluster_.secret_file = folder_ / "secret";
    net::create_secret_file(cluster_.secret_file);
    for (Running& running : running_) {
      running.loop = listen(own_loopback() + ":0");
      cluster_.stores.push_back(running.loop->listening_address());
    }
    for (uint32_t index = 0; index < kStores; ++index) serve(options(index));
  }

  ~LocalStores() {
    for (uint32_t index = 0; index < kStores; ++index) stop(index);
    std::error_code ignored;
    std::filesystem::remove_all(folder_, ignored);
  }

  const net::Cluster& cluster() const { return cluster_; }
  const std::filesystem::path& folder() const { return folder_; }
  std::filesystem::path data(uint32_t index) const { return folder_ / std::to_string(index); }

  void start(uint32_t index) {
    running_[index].loop = listen(cluster_.stores[index]);
    serve(options(index));
  }

  // Starts the store at an address that cluster() does not have.
  void replace(uint32_t index) {
    running_[index].loop = listen(own_loopback() + ":0");
    StoreOptions moved = options(index);
    moved.stores[index] = running_[index].loop->listening_address();
    moved.replace = true;
    serve(moved);
  }

  void stop(uint32_t index) {
    running_[index].thread = {};
    running_[index].loop.reset();
  }

  std::string run_until_retired(uint32_t index, const std::filesystem::path& data) {
    const auto loop = listen(cluster_.stores[index]);
    const auto disk = open_data_folder(data);
    Store store(*loop, *disk, options(index));
    loop->serve(store);
    return store.retirement().value();
  }

 private:
  struct Running {
    std::unique_ptr<net::EventLoop> loop;
    std::jthread thread;
  };

  // Outgoing connections use 127.0.0.1, so none of them takes the port of a stopped store here.
  static std::string own_loopback() {
    return fmt::format("127.{}.{}.{}", 1 + getpid() / 65536, getpid() / 256 % 256, getpid() % 256);
  }

  std::unique_ptr<net::EventLoop> listen(const net::Address& address) const {
    net::LoopOptions options = client_options(cluster_);
    options.listen = address;
    options.worker_threads = kStoreThreads;
    return std::make_unique<net::EventLoop>(options);
  }

  StoreOptions options(uint32_t index) const {
    StoreOptions options = tuning_;
    options.index = index;
    options.stores = cluster_.stores;
    return options;
  }

  void serve(const StoreOptions& options) {
    Running& running = running_[options.index];
    running.thread = std::jthread(
        [&loop = *running.loop, options, data = data(options.index)](const std::stop_token& stop) {
          const auto disk = open_data_folder(data);
          Store store(loop, *disk, options);
          const auto finished = [&] {
            if (stop.stop_requested()) store.on_stop_request();
            return store.done();
          };
          while (!loop.run_until(store, finished, std::chrono::seconds(1))) continue;
        });
  }

  StoreOptions tuning_;
  std::filesystem::path folder_;
  net::Cluster cluster_;
  std::array<Running, kStores> running_;
};

class BlockingWriter {
 public:
  BlockingWriter(const net::Cluster& cluster, const std::string& run)
      : loop_(client_options(cluster)), proposer_(loop_, cluster.stores, run) {}

  // Leads first if need be, and returns the record's header once it is saved.
  format::RecordHeader append(std::string_view manifest, std::string_view body) {
    const auto leads = [this] { return proposer_.role() == Proposer::Role::kLeading; };
    const auto settled = [this] { return !proposer_.appending(); };
    const auto records = [this] {
      return proposer_.last_saved() ? proposer_.last_saved()->header.index + 1 : 0;
    };
    for (std::optional<uint64_t> before;;) {
      proposer_.campaign();
      if (!loop_.run_until(proposer_, leads, kTimeout)) throw Error("no stores to write to");
      if (before && records() > *before) return proposer_.last_saved()->header;
      before = records();
      proposer_.append(manifest, std::string(body), false);
      if (!loop_.run_until(proposer_, settled, kTimeout)) throw Error("the record was not saved");
    }
  }

 private:
  static constexpr net::Time kTimeout = std::chrono::seconds(60);

  net::EventLoop loop_;
  Proposer proposer_;
};

}  // namespace laggard::store
