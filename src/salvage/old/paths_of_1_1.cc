#include "salvage/old/paths_of_1_1.h"

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>
#include <sstream>

#include "paths/layout.h"
#include "paths/note.h"

namespace laggard::salvage::old {
namespace {

using paths::ByName;
using paths::PathFile;

// It has the same magic, and another size.
struct OldPathFile {  // NOLINT(clang-analyzer-optin.performance.Padding): as that release laid it
                      // out.
  uint64_t magic;
  ProcessId process;
  int32_t thread;
  int64_t opened_ns;
  double ns_per_tick;
  alignas(64) char before_meters_used[44];
  uint32_t meters_used;
  alignas(64) char of_other_threads[64];
  alignas(64) char before_return_addresses_used[8];
  uint32_t return_addresses_used;
  alignas(8) char meters[sizeof PathFile::meters];
  char sites[sizeof PathFile::sites];
  char return_addresses[sizeof PathFile::return_addresses + sizeof PathFile::marks];
  char visits[8192 * 24];
  char python_samples[256 * 192];
  char stacks[sizeof PathFile::stacks];
};

constexpr char kProfileSuffix[] = ".profile";
// By that release's rule, samples that cover this much of the time stand for all of it.
constexpr double kFullCoverage = 0.8;

// In the order of their numbers.
constexpr char kOldCalls[] =
    "Allgather Allgatherv Allreduce Alltoall Alltoallv Alltoallw Barrier Bcast Exscan Gather "
    "Gatherv Neighbor_allgather Neighbor_allgatherv Neighbor_alltoall Neighbor_alltoallv "
    "Neighbor_alltoallw Reduce Reduce_scatter Reduce_scatter_block Scan Scatter Scatterv "
    "Improbe Iprobe Parrived Request_get_status Request_get_status_all Request_get_status_any "
    "Request_get_status_some Test Testall Testany Testsome Win_test Iallgather Iallgatherv "
    "Iallreduce Ialltoall Ialltoallv Ialltoallw Ibarrier Ibcast Iexscan Igather Igatherv "
    "Ineighbor_allgather Ineighbor_allgatherv Ineighbor_alltoall Ineighbor_alltoallv "
    "Ineighbor_alltoallw Ireduce Ireduce_scatter Ireduce_scatter_block Iscan Iscatter "
    "Iscatterv Allgather_init Allgatherv_init Allreduce_init Alltoall_init Alltoallv_init "
    "Alltoallw_init Barrier_init Bcast_init Exscan_init Gather_init Gatherv_init "
    "Neighbor_allgather_init Neighbor_allgatherv_init Neighbor_alltoall_init "
    "Neighbor_alltoallv_init Neighbor_alltoallw_init Reduce_init Reduce_scatter_block_init "
    "Reduce_scatter_init Scan_init Scatter_init Scatterv_init Bsend Ibsend Imrecv Irecv Irsend "
    "Isend Isendrecv Isendrecv_replace Issend Mprobe Mrecv Pready Pready_list Pready_range "
    "Probe Recv Rsend Send Sendrecv Sendrecv_replace Ssend Start Startall Wait Waitall Waitany "
    "Waitsome Buffer_detach Buffer_flush Comm_detach_buffer Comm_flush_buffer "
    "Session_detach_buffer Session_flush_buffer Session_finalize Cart_create Cart_sub "
    "Comm_create Comm_create_from_group Comm_create_group Comm_dup Comm_dup_with_info "
    "Comm_free Comm_idup Comm_idup_with_info Comm_set_info Comm_split Comm_split_type "
    "Dist_graph_create Dist_graph_create_adjacent Graph_create Intercomm_create "
    "Intercomm_create_from_groups Intercomm_merge Comm_accept Comm_connect Comm_disconnect "
    "Comm_join Comm_spawn Comm_spawn_multiple Lookup_name Accumulate Compare_and_swap "
    "Fetch_and_op Get Get_accumulate Put Raccumulate Rget Rget_accumulate Rput Win_allocate "
    "Win_allocate_shared Win_complete Win_create Win_create_dynamic Win_fence Win_flush "
    "Win_flush_all Win_flush_local Win_flush_local_all Win_free Win_lock Win_lock_all Win_post "
    "Win_set_info Win_start Win_unlock Win_unlock_all Win_wait File_close File_iread_all "
    "File_iread_at_all File_iwrite_all File_iwrite_at_all File_open File_preallocate "
    "File_read_all File_read_all_begin File_read_all_end File_read_at_all "
    "File_read_at_all_begin File_read_at_all_end File_read_ordered File_read_ordered_begin "
    "File_read_ordered_end File_seek_shared File_set_atomicity File_set_info File_set_size "
    "File_set_view File_sync File_write_all File_write_all_begin File_write_all_end "
    "File_write_at_all File_write_at_all_begin File_write_at_all_end File_write_ordered "
    "File_write_ordered_begin File_write_ordered_end ";

uint8_t todays_number(uint8_t old_call) {
  std::istringstream calls(kOldCalls);
  std::string name;
  for (int call = 0; call <= old_call; ++call) {
    if (!(calls >> name)) return paths::kNoCall;
  }
  return static_cast<uint8_t>(std::ranges::find(paths::kCallNames, "MPI_" + name) -
                              paths::kCallNames);
}

}  // namespace

std::string in_todays_layout(std::string bytes) {
  if (bytes.size() != sizeof(OldPathFile)) return bytes;
  const auto old = std::make_unique<OldPathFile>();
  bytes.copy(reinterpret_cast<char*>(old.get()), sizeof *old);

  auto file = std::make_unique<PathFile>();
  file->magic = old->magic;
  file->process = old->process;
  file->thread = old->thread;
  file->opened_ns = old->opened_ns;
  file->ns_per_tick = old->ns_per_tick;
  file->now.meter = kMaxMeters - 1;
  file->meters_used = old->meters_used;
  file->return_addresses_used = old->return_addresses_used;
  std::memcpy(static_cast<void*>(file->meters), old->meters, sizeof old->meters);
  std::memcpy(static_cast<void*>(file->sites), old->sites, sizeof old->sites);
  std::memcpy(file->return_addresses, old->return_addresses, sizeof file->return_addresses);
  for (paths::Meter& meter : file->meters) meter.purpose.call = todays_number(meter.purpose.call);
  return {reinterpret_cast<const char*>(file.get()), sizeof *file};
}

std::map<uint16_t, ByName> read_shares_of_1_1(const std::filesystem::path& path,
                                              paths::Names& names) try {
  const std::string bytes = paths::read_note(paths::with_suffix(path, kProfileSuffix));
  if (bytes.empty()) return {};
  std::map<uint16_t, ByName> meters;
  for (const nlohmann::json& entry : nlohmann::json::from_cbor(bytes)) {
    ByName& shares = meters[entry.at(0)];
    double sampled_ns = 0;
    for (const nlohmann::json& sample : entry.at(4)) {
      const Region region{.name = sample.at(0), .source = sample.at(1)};
      sampled_ns += shares[names.intern({region, sample.at(2)})] = sample.at(3);
    }
    const double whole_ns = std::max({sampled_ns, kFullCoverage * entry.at(1).get<double>(), 1.0});
    shares[nullptr] = whole_ns - sampled_ns;
    for (auto& [name, share] : shares) share /= whole_ns;
  }
  return meters;
} catch (const nlohmann::json::exception&) {
  return {};
}

}  // namespace laggard::salvage::old
