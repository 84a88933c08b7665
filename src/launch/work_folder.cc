#include "launch/work_folder.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "launch/live_runs.h"
#include "launch/protocol/assignment.h"
#include "model/text.h"

namespace laggard::launch {

namespace fs = std::filesystem;

Arguments flags_of(const tree::RunSettings& settings) {
  Arguments words{fmt::format("--budget={}", settings.budget_bytes),
                  settings.expected_steps != 0
                      ? fmt::format("--expected-steps={}", settings.expected_steps)
                      : fmt::format("--expected-seconds={}", settings.expected_seconds),
                  fmt::format("--window-error={:.6f}", settings.window_error_ppm / 1e6),
                  fmt::format("--region-error={:.6f}", settings.region_error_ppm / 1e6),
                  fmt::format("--block-seconds={}", settings.block_seconds),
                  fmt::format("--no-clock={}", settings.no_clock),
                  fmt::format("--no-hosts={}", settings.no_hosts)};
  if (settings.block_steps != 0)
    words.push_back(fmt::format("--block-steps={}", settings.block_steps));
  if (!settings.waits_while_rings_last)
    words.push_back(fmt::format("--deadline-seconds={}", settings.deadline_seconds));
  if (settings.hang_after_seconds != tree::RunSettings{}.hang_after_seconds)
    words.push_back(fmt::format("--hang-after={}", settings.hang_after_seconds));
  if (settings.tile_ranks != 0)
    words.push_back(fmt::format("--tile-ranks={}", settings.tile_ranks));
  if (settings.fan_in != 0) words.push_back(fmt::format("--fan-in={}", settings.fan_in));
  if (!settings.description.empty()) words.push_back("--description=" + settings.description);
  return words;
}

fs::path WorkFolder::store_folder(uint32_t index, uint64_t generation) const {
  return path / store_name(index, generation);
}

// It may share a core with a rank, and would otherwise reread a long run's log without a break.
Role WorkFolder::store(const Arguments& cluster, uint32_t index, uint64_t generation) const {
  return {fmt::format("store {}", index),
          join({"store", "--index", std::to_string(index), "--data",
                store_folder(index, generation), "--scrub-pause-seconds", "3600", "--of-a-job"},
               cluster),
          logs() / (store_name(index, generation) + ".log")};
}

Role WorkFolder::aggregator(const Arguments& cluster, uint32_t index) const {
  return {fmt::format("aggregator {}", index),
          join({"aggregator", "--index", std::to_string(index), "--rows", agents_rows()}, cluster),
          logs() / fmt::format("aggregator{}.log", index)};
}

Role WorkFolder::agent(const Arguments& cluster, const std::string& host,
                       const fs::path& rings) const {
  return {fmt::format("the agent of {}", host),
          join({"agent", "--rings", rings, "--rows", agents_rows(), "--host=" + host}, cluster),
          logs() / "agents.log"};
}

void WorkFolder::write_cluster_file(net::Cluster cluster) const {
  const fs::path relative = cluster.secret_file.lexically_relative(path);
  if (relative == "secret" || relative == "../secret") cluster.secret_file = relative;
  net::write_cluster_file(cluster_file(), cluster);
}

void WorkFolder::write_contact_files(const wire::Launch& launch) const {
  const auto show = [&](const fs::path& name, const nlohmann::ordered_json& json) {
    fs::create_directories(path / name.parent_path());
    net::replace_file(path / name, json.dump() + '\n');
  };
  nlohmann::ordered_json plan;
  for (uint32_t place = 0; place < place_count(launch.assignment()); ++place) {
    const wire::Place& holder = holder_of(launch.assignment(), place);
    const std::string host = valid_utf8(holder.host());
    plan[place < kStores ? "stores" : "aggregators"].push_back(host);
    if (place < kStores && holder.generation() > 0)
      show(fmt::format("board/stores/{}-{}.json", place, holder.generation()), host);
  }
  for (const std::string& flag : launch.settings()) plan["settings"].push_back(flag);
  if (const std::string job = own_job_number(); !job.empty()) plan["job"] = valid_utf8(job);
  show(plan_file().lexically_relative(path), plan);

  net::Cluster cluster = cluster_of(launch);
  cluster.secret_file = launch.secret_file();
  if (!launch.lasting_stores()) cluster.trace_file = launch.out();
  write_cluster_file(cluster);
}

void WorkFolder::keep_only_store(const std::string& name) const {
  static const std::regex store_folder(R"(store\d(\.\d+)?)");
  std::error_code ignored;  // Other hosts may be doing the same.
  std::vector<fs::path> others;
  for (fs::directory_iterator entry(path, ignored), end; entry != end; entry.increment(ignored)) {
    const std::string found = entry->path().filename();
    if (found != name && std::regex_match(found, store_folder)) others.push_back(entry->path());
  }
  for (const fs::path& other : others) fs::remove_all(other, ignored);
}

}  // namespace laggard::launch
