#include "net/cluster.h"

#include <openssl/rand.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "format/new_file.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::net {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLeastSecretBytes = 16;

}  // namespace

HostAndPort split_address(const Address& address) {
  const size_t colon = address.rfind(':');
  const char* end = address.data() + address.size();
  HostAndPort parts{address.substr(0, colon)};
  const auto [stop, error] = std::from_chars(address.data() + colon + 1, end, parts.port);
  if (colon == Address::npos || colon == 0 || error != std::errc{} || stop != end) {
    throw Error("'{}' is not an address of the form host:port", address);
  }
  if (parts.host.starts_with('[') && parts.host.ends_with(']')) {
    parts.host = parts.host.substr(1, parts.host.size() - 2);
  }
  return parts;
}

Cluster read_cluster_file(const fs::path& path) {
  std::ifstream file(path);
  if (!file) throw Error("cannot read {}: {}", path.string(), std::strerror(errno));
  try {
    const auto json = nlohmann::json::parse(file);
    const fs::path place = fs::absolute(path);  // The process may move before it reads them again.
    return {.secret_file = place.parent_path() / json.at("secret_file").get<std::string>(),
            .stores = json.at("stores").get<std::vector<Address>>(),
            .aggregators = json.value("aggregators", std::vector<Address>{}),
            .run = json.value("run", ""),
            .run_identity = json.value("run_identity", ""),
            .trace_file = json.value("trace_file", ""),
            .file = place};
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is not a cluster file: {}", path.string(), error.what());
  }
}

void write_cluster_file(const fs::path& path, const Cluster& cluster) {
  nlohmann::ordered_json json = {{"secret_file", cluster.secret_file.string()},
                                 {"stores", cluster.stores}};
  if (!cluster.aggregators.empty()) json["aggregators"] = cluster.aggregators;
  if (!cluster.run.empty()) json["run"] = cluster.run;
  if (!cluster.run_identity.empty()) json["run_identity"] = cluster.run_identity;
  if (!cluster.trace_file.empty()) json["trace_file"] = valid_utf8(cluster.trace_file.string());
  replace_file(path, json.dump(2) + '\n');
}

void replace_file(const fs::path& path, const std::string& text) {
  const fs::path draft = fmt::format("{}.{:x}.tmp", path.string(), std::random_device()());
  std::ofstream file(draft);
  file << text;
  file.close();
  if (!file) {
    const int cause = errno;
    unlink(draft.c_str());
    throw Error("cannot write {}: {}", path.string(), std::strerror(cause));
  }
  fs::rename(draft, path);
}

void create_secret_file(const fs::path& path) {
  std::array<unsigned char, 32> bytes;
  if (RAND_bytes(bytes.data(), bytes.size()) != 1) throw Error("no source of random numbers");
  format::NewFile file(path);
  file.append(fmt::format("{:02x}\n", fmt::join(bytes, "")));
  file.finish_durably();
}

std::string read_secret_file(const fs::path& path) {
  std::ifstream file(path);
  if (!file) throw Error("cannot read the secret {}: {}", path.string(), std::strerror(errno));
  if ((fs::status(path).permissions() & (fs::perms::group_all | fs::perms::others_all)) !=
      fs::perms::none) {
    throw Error("the secret {} is open to other users; run chmod 600 on it", path.string());
  }
  std::string secret;
  std::getline(file, secret);
  if (secret.size() < kLeastSecretBytes) {
    throw Error("the secret {} has fewer than {} characters", path.string(), kLeastSecretBytes);
  }
  return secret;
}

uint64_t cluster_identity(std::string_view secret) {
  // Without the prefix, the digest would be the key of the cluster's connections.
  const std::string text = fmt::format("identity of {}", secret);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest;
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  uint64_t identity = 0;
  std::memcpy(&identity, digest.data(), sizeof identity);
  return identity;
}

}  // namespace laggard::net
