#include "net/cluster.h"

#include <fmt/ranges.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "format/new_file.h"
#include "format/record.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::net {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLeastSecretBytes = 16;

// The JSON of a cluster file. Its errors are in the user's terms, and not in the library's.
class ClusterFile {
 public:
  explicit ClusterFile(const fs::path& path) : path_(path) {
    std::ifstream file(path);
    if (!file) throw Error("cannot read {}: {}", path.string(), std::strerror(errno));
    if (fs::is_directory(path)) refuse("it is a folder");
    try {
      json_ = nlohmann::json::parse(file);
    } catch (const nlohmann::json::parse_error& error) {
      refuse(flaw_at(file, error.byte));
    } catch (const nlohmann::json::out_of_range&) {
      refuse("it has a number that is too large");
    }
    if (!json_.is_object()) refuse("its JSON is not an object in braces");
  }

  template <typename Value>
  Value optional(const char* key, const char* form) const {
    try {
      return json_.value(key, Value{});
    } catch (const nlohmann::json::type_error&) {
      refuse(fmt::format(R"(its "{}" must be {})", key, form));
    }
  }

  template <typename Value>
  Value needed(const char* key, const char* form) const {
    if (!json_.contains(key)) refuse(fmt::format(R"(it has no "{}")", key));
    return optional<Value>(key, form);
  }

 private:
  [[noreturn]] void refuse(const std::string& why) const {
    throw Error("{} is not a cluster file: {}", path_.string(), why);
  }

  // The library counts bytes from 1. To open a pipe again would wait for another writer.
  static std::string flaw_at(std::istream& file, size_t byte) {
    file.clear();
    if (!file.seekg(0)) return fmt::format("it is not valid JSON at byte {}", byte);
    std::string text(byte, '\0');
    if (!file.read(text.data(), std::ssize(text)))
      return file.gcount() == 0 ? "it is empty" : "it ends in the middle of its JSON";
    text.pop_back();
    return fmt::format("it is not valid JSON at line {}, column {}",
                       std::ranges::count(text, '\n') + 1, byte - (text.rfind('\n') + 1));
  }

  const fs::path path_;
  nlohmann::json json_;
};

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
  const ClusterFile file(path);
  const fs::path place = fs::absolute(path);  // The process may move before it reads them again.
  constexpr const char* kAddresses = R"(a list of addresses, such as ["io1:7100", "io2:7100"])";
  constexpr const char* kText = "text in double quotes";
  return {.secret_file = place.parent_path() / file.needed<std::string>("secret_file", kText),
          .stores = file.needed<std::vector<Address>>("stores", kAddresses),
          .aggregators = file.optional<std::vector<Address>>("aggregators", kAddresses),
          .run = file.optional<std::string>("run", kText),
          .run_identity = file.optional<std::string>("run_identity", kText),
          .trace_file = file.optional<std::string>("trace_file", kText),
          .file = place};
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
  format::NewFile file(path, format::NewFile::Access::kPrivate);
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

uint32_t digest_of(const std::vector<Address>& addresses) {
  return static_cast<uint32_t>(format::checksum(fmt::format("{}", fmt::join(addresses, " ")))) | 1;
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
