// laggard new-cluster: makes the cluster file and secret for three long-lived stores.
#include "cli/command.h"
#include "format/new_file.h"
#include "launch/process/shell_words.h"
#include "net/cluster.h"
#include "store/directory.h"

namespace laggard::cli {
namespace {

struct Flags {
  std::filesystem::path file;
  std::vector<net::Address> stores;
};

int perform(const Flags& flags) {
  const store::Directory checked(flags.stores);
  std::set<std::string> hosts;
  for (const net::Address& address : flags.stores) hosts.insert(net::split_address(address).host);
  format::NewFile::check(flags.file);  // Before there is a secret to leave behind.

  const std::filesystem::path secret = flags.file.string() + ".secret";
  net::create_secret_file(secret);
  net::write_cluster_file(flags.file, {secret.filename(), flags.stores, {}, {}});
  fmt::print("Wrote {} and {}. Keep the two together, and start each store on its host:\n",
             flags.file.string(), secret.string());
  for (size_t index = 0; index < store::kStores; ++index) {
    fmt::print("  {}\n", launch::shell_line({"laggard", "store", "--cluster", flags.file, "--index",
                                             std::to_string(index), "--data", "DIR"}));
  }
  if (hosts.size() < store::kStores)
    fmt::print("Stores share a host, so losing it can lose traces.\n");
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  app.add_option("FILE", flags.file, "The cluster file to write")->type_name("")->required();
  add_list(app, "--stores", "A,B,C", flags.stores, "The three stores, as host:port")->required();
  app.footer("Example:\n  laggard new-cluster stores.json --stores io1:7100,io2:7100,io3:7100");
}

const Command kNewCluster(Topic::kOperate, "new-cluster",
                          "Make a cluster file and secret for long-lived stores", define, perform);

}  // namespace
}  // namespace laggard::cli
