// Times the stores alone, on loopback sockets and the disk of $TMPDIR: a cold start, saves under
// several kinds of load, catching up, and reading a run back. All in this one process.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <random>

#include "store/client.h"
#include "support/local_stores.h"

namespace laggard::store {
namespace {

using Clock = std::chrono::steady_clock;

struct Settings {
  size_t records = 700;
  size_t record_bytes = 800'000;
  uint64_t piece_bytes = StoreOptions{}.piece_bytes;
};

double time_ms(const std::function<void()>& work) {
  const auto start = Clock::now();
  work();
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

void time_saves(const char* label, BlockingWriter& writer, size_t count, const std::string& body) {
  const std::string manifest(std::min<size_t>(1500, body.size()), 'm');
  std::vector<double> ms(std::max<size_t>(count, 1));
  for (double& each : ms) each = time_ms([&] { writer.append(manifest, body); });
  std::ranges::sort(ms);
  fmt::print("{:<44} median {:.1f} ms, 99% {:.1f} ms, worst {:.1f} ms\n", label, ms[ms.size() / 2],
             ms[ms.size() * 99 / 100], ms.back());
}

void time_once(const char* label, const std::function<void()>& work) {
  fmt::print("{:<44} {:.1f} ms\n", label, time_ms(work));
}

void read_forever(const net::Cluster& cluster, const std::string& body,
                  const std::stop_token& stop) {
  const uint64_t checksum = format::checksum(body);
  const auto log = open_live_log(cluster, "main");
  const uint64_t records = log->heads(0).size();
  for (uint64_t i = 0; !stop.stop_requested(); ++i) {
    log->read_body(i % records, 0, body.size(), checksum);
  }
}

void time_saves_under_load(const net::Cluster& cluster, BlockingWriter& writer, size_t count,
                           const std::string& body) {
  std::deque<std::jthread> load;
  for (int i = 0; i < 10; ++i) {
    load.emplace_back([&](const std::stop_token& stop) { read_forever(cluster, body, stop); });
  }
  for (const char* run : {"a", "b", "c"}) {
    load.emplace_back([&, run](const std::stop_token& stop) {
      BlockingWriter other(cluster, run);
      for (size_t i = 0; i < count && !stop.stop_requested(); ++i) other.append("", body);
    });
  }
  time_saves("saves with ten readers and three other runs", writer, count, body);
  for (std::jthread& thread : load) thread.request_stop();
}

void await_serving(const net::Cluster& cluster) {
  while (check_health(cluster).stores[0].state != StoreHealth::State::kServing) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

void run(const Settings& settings) {
  spdlog::set_level(spdlog::level::warn);
  std::string body(settings.record_bytes, '\0');
  std::ranges::generate(body, std::minstd_rand());
  StoreOptions tuning;
  tuning.piece_bytes = settings.piece_bytes;

  std::optional<LocalStores> stores;
  std::optional<BlockingWriter> writer;
  time_once("cold start, election and a first record", [&] {
    const net::Cluster& cluster = stores.emplace(tuning).cluster();
    BlockingWriter(cluster, "first").append("", "");
  });
  const net::Cluster& cluster = stores->cluster();
  writer.emplace(cluster, "main").append("", body);
  time_saves("saves", *writer, settings.records, body);
  time_once("all heads", [&] { open_live_log(cluster, "main")->heads(0); });
  time_once("the trace file", [&] { save_trace_file(cluster, "main", stores->folder() / "t"); });
  std::filesystem::remove(stores->folder() / "t");

  // The writer has been silent meanwhile, and this wins its lease back.
  writer->append("", body);
  stores->stop(0);
  time_saves("saves from the moment one store stops", *writer, settings.records / 10, body);
  std::filesystem::remove_all(stores->data(0));
  time_once("refilling an empty store", [&] {
    stores->start(0);
    await_serving(cluster);
  });
  writer->append("", body);
  time_saves_under_load(cluster, *writer, settings.records / 4, body);

  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{:<44} {} MB\n", "peak memory of stores and clients together",
             usage.ru_maxrss / 1000);
}

}  // namespace
}  // namespace laggard::store

int main(int argc, char** argv) try {
  laggard::store::Settings settings;
  CLI::App app("Times the stores alone.");
  app.add_option("--records", settings.records)->capture_default_str();
  app.add_option("--record-bytes", settings.record_bytes)->capture_default_str();
  app.add_option("--piece-bytes", settings.piece_bytes)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  laggard::store::run(settings);
} catch (const std::exception& error) {
  std::fprintf(stderr, "store_bench: %s\n", error.what());
  return 1;
}
