#include "launch/live_runs.h"

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <fstream>
#include <regex>

#include "launch/process/question.h"
#include "launch/work_folder.h"
#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

// A working folder lies beside its trace, which is seldom further down than this. A whole scratch
// disk would take too long to search.
constexpr int kDeepest = 3;

nlohmann::json plan_of(const WorkFolder& folder) {
  return nlohmann::json::parse(std::ifstream(folder.plan_file()), nullptr,
                               /*allow_exceptions=*/false);
}

bool is_of_job(const WorkFolder& folder, const std::string& job) {
  const nlohmann::json plan = plan_of(folder);
  return plan.contains("job") && plan["job"] == job;
}

// Each later launch of a command has its folder inside the first's.
WorkFolder latest_launch(const WorkFolder& first) {
  WorkFolder latest = first;
  for (int number = 2;; ++number) {
    const WorkFolder next{first.path / fmt::format("launch{}", number)};
    if (!fs::exists(next.cluster_file())) return latest;
    latest = next;
  }
}

void add_folders(const fs::path& path, int depth, std::vector<WorkFolder>& found) {
  std::error_code unreadable;
  if (fs::exists(WorkFolder{path}.plan_file(), unreadable))
    return found.push_back(latest_launch({path}));
  if (depth == kDeepest) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(path, unreadable)) {
    if (entry.is_directory(unreadable)) add_folders(entry.path(), depth + 1, found);
  }
}

bool has_left_its_trace(const WorkFolder& folder) {
  return fs::exists(net::read_cluster_file(folder.cluster_file()).trace_file);
}

fs::path only_one_of(std::vector<WorkFolder> found, const std::string& where) {
  if (found.size() > 1) std::erase_if(found, has_left_its_trace);
  if (found.size() == 1) return found.front().cluster_file();
  if (found.empty())
    throw Error("found no live run {}; give the folder in which it will leave its trace", where);
  auto names = mapped(found, [](const WorkFolder& of) { return printable(of.path.string()); });
  std::ranges::sort(names);
  throw Error("found several runs {}; give one of {}", where, fmt::join(names, ", "));
}

// Slurm knows where a job was started, and the number of an array's task such as 123_4. Without it,
// the search begins here.
fs::path cluster_file_of_job(const std::string& name) {
  static const std::regex answer_form(R"((\d+) ([^\n]+)\n?)");
  const std::string answer = output_of({"squeue", "--noheader", "--format=%A %Z", "--jobs", name});
  std::smatch parts;
  const bool is_known = std::regex_match(answer, parts, answer_form);
  const std::string job = is_known ? parts.str(1) : name, start = is_known ? parts.str(2) : ".";
  std::vector<WorkFolder> found;
  add_folders(start, 0, found);
  std::erase_if(found, [&](const WorkFolder& folder) { return !is_of_job(folder, job); });
  return only_one_of(found, fmt::format("of job {} under {}", name, in_quotes(start)));
}

}  // namespace

// PBS adds its server's name after a dot.
std::string own_job_number() {
  for (const char* name : {"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID"}) {
    if (const std::string job = variable(name); !job.empty()) return job.substr(0, job.find('.'));
  }
  return "";
}

fs::path find_cluster_file(const std::string& name) {
  static const std::regex job_number(R"(\d{1,20}(_\d{1,20})?)");
  std::error_code absent;
  if (!fs::exists(name, absent) && std::regex_match(name, job_number))
    return cluster_file_of_job(name);
  if (!fs::is_directory(name, absent)) return name;
  if (fs::exists(WorkFolder{name}.cluster_file())) return latest_launch({name}).cluster_file();
  std::vector<WorkFolder> found;
  add_folders(name, 0, found);
  return only_one_of(found, "under " + in_quotes(name));
}

}  // namespace laggard::launch
