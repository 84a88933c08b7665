// Spoilt requests for promises, records, listings and segments, into three simulated stores that
// start on golden folders. None may crash or hang a store.
#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "fuzz/input.h"
#include "net/cluster.h"
#include "paths/note.h"
#include "sim/world.h"
#include "store/store.h"

namespace laggard::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* kSecret = "the golden folder's secret";
constexpr std::array kRuns = {"tide", "new"};

sim::MemoryDisk::Image read_folder(uint32_t index) {
  const fs::path folder = fmt::format(LAGGARD_SAMPLES "/segments-v4/store{}", index);
  sim::MemoryDisk::Image image;
  for (const auto& file : fs::recursive_directory_iterator(folder)) {
    if (file.is_regular_file()) image[fs::relative(file, folder)] = paths::read_note(file);
  }
  return image;
}

std::string request_about_segments(const std::string& run, fuzz::Input& input) {
  const auto kind =
      static_cast<SegmentMessage::Kind>(input.number() % SegmentMessage::Kind_ARRAYSIZE);
  SegmentMessage message = segment_message(kind, run, SegmentName::of(0, 3, "rows").text());
  message.set_bytes("rows");
  message.set_last_rank(3);
  return message.SerializeAsString();
}

std::string request_about_logs(const std::string& run, fuzz::Input& input) {
  Message message;
  const uint64_t kind = input.number() % 4;
  if (kind == 0) {
    Listing& listing = *message.mutable_report_request()->mutable_listing();
    listing.add_names(run);
    listing.set_prefix(run.substr(0, input.number() % 8));
    listing.set_after(run.substr(0, input.number() % 8));
  } else if (kind == 1) {
    message.mutable_read()->set_run(run);
    message.mutable_read()->set_end(input.number(2));
  } else if (kind == 2) {
    message.mutable_ask()->set_run(run);
    message.mutable_ask()->set_intent(
        static_cast<Ask::Intent>(input.number() % Ask::Intent_ARRAYSIZE));
    message.mutable_ask()->set_epoch(input.number() << 56);
    message.mutable_ask()->mutable_chosen()->set_records(input.number());
  } else {
    message.mutable_health_request();
  }
  return message.SerializeAsString();
}

void start_stores(sim::World& world) {
  static const std::array images = {read_folder(0), read_folder(1), read_folder(2)};
  StoreOptions options{.stores = {"a:1", "b:1", "c:1"}, .cluster = net::cluster_identity(kSecret)};
  for (; options.index < kStores; ++options.index) {
    sim::Machine& machine =
        world.add(options.stores[options.index], 100ms, [options](sim::Machine& self) {
          return std::make_unique<Store>(self, *self.disk, options);
        });
    machine.disk = std::make_unique<sim::MemoryDisk>(world.random);
    machine.disk->restore(images[options.index]);
    machine.start();
  }
  world.run_until(2s);
}

void run(fuzz::Input input) {
  sim::World world(1, false);
  start_stores(world);
  if (!static_cast<const Store*>(world.machines().front().node())->serving()) std::abort();
  while (!input.empty()) {
    const uint64_t choice = input.number();
    const bool is_of_segments = choice % 4 == 0;
    const std::string name = kRuns[input.number() % kRuns.size()];
    std::string request =
        (is_of_segments ? request_about_segments : request_about_logs)(name, input);
    for (uint64_t times = choice / 4 % 4; times > 0; --times) request = spoil(request, input);
    for (size_t store = choice / 16 % kStores; store < kStores; ++store) {
      world.deliver({world.now(), store, "#client",
                     is_of_segments ? net::Service::kSegments : net::Service::kStore,
                     std::make_shared<std::string>(request)});
    }
    world.run_until(world.now() + choice / 64 * 20ms);
  }
  world.run_until(world.now() + 1s);
}

}  // namespace
}  // namespace laggard::store

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  google::protobuf::SetLogHandler(nullptr);
  laggard::store::run(laggard::fuzz::Input({reinterpret_cast<const char*>(data), size}));
  return 0;
}
