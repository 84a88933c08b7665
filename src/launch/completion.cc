#include "launch/completion.h"

#include "format/file.h"
#include "format/new_file.h"
#include "launch/ending.h"
#include "launch/kept_rows.h"
#include "launch/process/sweeper.h"
#include "launch/protocol/layout.h"
#include "launch/recording.h"
#include "launch/wholeness.h"
#include "model/error.h"
#include "model/text.h"
#include "query/trace.h"
#include "store/client.h"
#include "store/remains.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;
using OnStores = Completed::OnStores;

// Longer than the root waits for the rows of a host that is gone.
constexpr std::chrono::seconds kPatience(25);
// One host does the work of all here, and saves nothing until it has read every ring.
constexpr std::chrono::milliseconds kPatienceForEachRank(5);

std::vector<fs::path> those_present(std::vector<fs::path> folders) {
  std::erase_if(folders, [](const fs::path& folder) {
    return !format::has_appeared(folder / store::kRunsFolder);
  });
  return folders;
}

class Completer {
 public:
  explicit Completer(const Completion& completion)
      : job_(completion),
        rows_(completion.rows),
        identity_(completion.identity.empty() ? rows_.identity : completion.identity) {
    if (!rows_.identity.empty() && rows_.identity != identity_)
      throw Error("the rows in {} are those of another run", job_.rows.front().string());
    result_.rings = rows_.rings;
  }

  Completed complete() {
    if (!job_.out.empty()) format::NewFile::check(job_.out);  // Before the run is ended.
    find_remains();
    if (!job_.makes_do) refuse_slips();
    if (job_.cluster_lasts && end_on_stores()) return result_;
    if (!job_.out.empty()) {
      write_file();
      result_.damage = remains_->damage().empty() ? rows_.doubt_about_names() : remains_->damage();
    } else if (result_.on_stores != OnStores::kHadEnded) {
      throw Error("the stores cannot take the last rows of run {}, because {}", job_.run,
                  result_.hindrance);
    }
    return result_;
  }

 private:
  void find_remains() {
    remains_.emplace(those_present(job_.folders), store::InUse::kRead);
    remains_->look_in_folders(job_.run, identity_);
    // Hosts that share no disk see fewer folders.
    if (job_.cluster && !remains_->is_vouched_for())
      silence_ = remains_->look_on_stores(*job_.cluster);
  }

  void refuse_slips() const {
    if (remains_->furthest().records() > 0 || (job_.folders.empty() && !job_.cluster)) return;
    const char* const where = job_.cluster ? "on these stores" : "in these folders";
    if (remains_->met_namesake())
      throw Error("the run {} {} is another one of the same name", job_.run, where);
    if (rows_.rings > 0 && !rows_.released.anything) return;
    throw Error(
        "{}{}",
        silence_.empty() ? fmt::format("nothing of run {} is {}", job_.run, where) : silence_,
        rows_.rings == 0 ? ""
                         : "; its earlier steps were saved, and are not among the rows. "
                           "For a trace without them, give only --rows and --out");
  }

  // Returns whether that is done, and the trace copied from there.
  bool end_on_stores() {
    if (remains_->furthest().ended()) {
      const auto end = query::Trace(store::open_live_log(*job_.cluster, job_.run)).end();
      const bool was_closed = end && end->how() == format::End::CLOSED;
      result_.on_stores = was_closed && rows_.rings > 0 ? OnStores::kClosed : OnStores::kHadEnded;
      result_.hindrance =
          "it was closed there without them; only a file, with --out, can have them";
      return false;
    }
    result_.on_stores = OnStores::kOpen;
    try {
      result_.hindrance = hindrance_on_stores();
      if (!result_.hindrance.empty()) return false;
      rows_.rings > 0 ? save_rows_on_stores() : void(store::close_run(*job_.cluster, job_.run));
      if (!job_.out.empty()) store::save_trace_file(*job_.cluster, job_.run, job_.out);
    } catch (const Error& error) {
      if (job_.out.empty() || rows_.rings == 0) throw;
      result_.hindrance = error.what();
      find_remains();  // They may have taken some.
      return false;
    }
    result_.on_stores = OnStores::kEnded;
    return true;
  }

  std::string hindrance_on_stores() const {
    if (remains_->met_namesake()) return "they hold another run of its name";
    if (!remains_->is_vouched_for()) return "two of them do not answer, or lost their disks";
    if (rings_know_more(rows_, last_on_stores())) return "they no longer hold all that they saved";
    if (!rows_.are_of_all_ranks() && (rows_.rings > 0 || job_.makes_do))
      return "the rows of some ranks have not come or cannot be read, and an end there is final";
    if (std::string doubt = rows_.doubt_about_names(); !doubt.empty()) return doubt;
    const auto look = job_.makes_do ? store::Look::kQuick : store::Look::kThorough;
    return store::check_health(*job_.cluster, look).can_save() ? "" : "two of them cannot write";
  }

  format::Manifest last_on_stores() const {
    const uint64_t records = remains_->furthest().records();
    if (records == 0) return {};
    return store::manifest_of(
        store::open_live_log(*job_.cluster, job_.run)->heads(records - 1).at(0), job_.run);
  }

  RecordingOptions options() const {
    RecordingOptions options;
    options.out = job_.out;
    options.run = job_.run;
    options.run_identity = identity_;
    return options;
  }

  void save_rows_on_stores() {
    RecordingOptions options = this->options();
    options.cluster.emplace(*job_.cluster).aggregators.clear();
    Recording recording(options, Upkeep::kInBatchJob);
    sweeper_.emplace(recording.folder().path);
    if (!save_rows(recording)) throw Error("they did not take the kept rows");
  }

  // Returns whether the run has ended with them.
  bool save_rows(Recording& recording) const {
    // Agents free the rows that are saved, so they get copies.
    const auto copy_of = [&](size_t host) {
      return recording.folder().path / "rows" / std::to_string(host);
    };
    for (size_t host = 0; host < rows_.hosts.size(); ++host)
      copy_ring_folder_as_ended(rows_.hosts[host].folder, rows_.hosts[host].rings, copy_of(host));
    // A root that has a deadline, or is told to end, gives up on rows that are only slow to come.
    Arguments settings = rows_.settings;
    std::erase_if(settings, [](const std::string& flag) { return flag.starts_with("--deadline"); });
    const auto go_on = rows_.are_of_all_ranks() ? tree::NextMove::kGoOn : tree::NextMove::kEndRun;
    const auto patience = kPatience + rows_.rings * kPatienceForEachRank;
    recording.start_here(aggregators_for(Tiling{rows_.ranks + 1}.tiles()), settings);
    for (size_t host = 0; host < rows_.hosts.size(); ++host)
      recording.start_agent(rows_.hosts[host].folder.filename(), copy_of(host));
    StallClock stall;
    const auto decide = [&](const tree::RunProgress& progress) {
      stall.note(progress);
      recording.tend();
      const bool is_stuck = recording.roles().failing() || stall.stalled_for() >= patience;
      return is_stuck ? tree::NextMove::kLeave : go_on;
    };
    const bool has_ended = wait_for_end(recording.cluster(), decide, [] { return true; });
    recording.roles().kill_all();
    return has_ended;
  }

  void write_file() {
    if (rows_.rings > 0) return write_file_with_rows();
    if (remains_->furthest().records() == 0 && !silence_.empty()) throw Error("{}", silence_);
    store::write_trace_file(*remains_, job_.out, [this](format::Manifest& manifest) {
      if (manifest.has_end()) result_.end = manifest.end();
    });
  }

  // The run goes on in a copy, on stores of its own.
  void write_file_with_rows() {
    Recording recording(options(), Upkeep::kInBatchJob);
    sweeper_.emplace(recording.folder().path);
    const std::vector<fs::path> copies = {recording.folder().store_folder(0),
                                          recording.folder().store_folder(1)};
    Marker marker(rows_);
    store::copy_to_new_stores(*remains_, copies, std::bind_front(&Marker::note_saved, &marker));
    marker.note_word_of_stores(remains_->is_vouched_for());
    std::vector<fs::path> folders = copies;
    if (marker.has_end()) {
      result_.on_stores = OnStores::kHadEnded;
    } else {
      result_.is_stuck = !save_rows(recording);
      folders.push_back(recording.folder().store_folder(2));
    }
    store::Remains whole(those_present(folders), store::InUse::kRead);
    whole.look_in_folders(job_.run, identity_);
    store::write_trace_file(whole, job_.out, [&](format::Manifest& manifest) {
      marker.mark(manifest);
      if (manifest.has_end()) result_.end = manifest.end();
    });
  }

  const Completion& job_;
  const KeptRows rows_;
  const std::string identity_;
  std::optional<store::Remains> remains_;
  std::string silence_;  // Why the live stores told nothing.
  Completed result_;
  std::optional<Sweeper> sweeper_;  // The working folder holds only copies, but gigabytes of them.
};

}  // namespace

Completed complete_run(const Completion& completion) { return Completer(completion).complete(); }

}  // namespace laggard::launch
