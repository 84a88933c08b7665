#include "launch/host/contact_files.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "launch/protocol/assignment.h"
#include "launch/work_folder.h"
#include "model/text.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

void show(const fs::path& path, const nlohmann::ordered_json& json) {
  fs::create_directories(path.parent_path());
  net::replace_file(path, json.dump() + '\n');
}

}  // namespace

void write_contact_files(const wire::Launch& launch) {
  const WorkFolder folder{launch.folder()};
  const wire::Assignment& assignment = launch.assignment();
  nlohmann::ordered_json hosts;
  for (uint32_t store = 0; store < kStores; ++store) {
    const wire::Place& place = assignment.stores(store);
    hosts["stores"].push_back(valid_utf8(place.host()));
    if (place.generation() == 0) continue;
    show(folder.path / fmt::format("board/stores/{}-{}.json", store, place.generation()),
         valid_utf8(place.host()));
  }
  for (const wire::Place& place : assignment.aggregators()) {
    hosts["aggregators"].push_back(valid_utf8(place.host()));
  }
  for (const std::string& flag : launch.settings()) hosts["settings"].push_back(flag);
  show(folder.path / "board/orders/plan.json", hosts);

  net::Cluster cluster = cluster_of(launch);
  cluster.secret_file = launch.secret_file();
  if (!launch.lasting_stores()) cluster.trace_file = launch.out();
  folder.write_cluster_file(cluster);
}

}  // namespace laggard::launch
