// Converts and salvages the rows of releases 1.1 to 1.3 after damage. Each input picks a host's
// folder and one of its files, and says which bytes to overwrite.
#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "fuzz/input.h"
#include "fuzz/kept_samples.h"
#include "salvage/old/converter.h"
#include "salvage/seal_host.h"

namespace laggard::salvage {
namespace {

namespace fs = std::filesystem;

// Rings and path files are mostly unused zeros, so the damage goes near bytes that are in use.
void damage(const fs::path& file, fuzz::Input& input) {
  std::string bytes = paths::read_note(file);
  std::vector<size_t> used = {0};
  for (size_t at = 0; (at = bytes.find_first_not_of('\0', at + 8)) != std::string::npos;)
    used.push_back(at);
  while (!input.empty()) {
    const uint64_t how = input.number();
    const size_t at = used[input.number(1 + how % 2) % used.size()] + how / 2 % 16;
    const std::string_view other = input.bytes(1 + how / 32);
    bytes.replace(std::min(at, bytes.size()), how == UINT8_MAX ? bytes.size() : other.size(),
                  other);
  }
  paths::write_note(file, bytes);
}

void run(fuzz::Input input) {
  static const std::vector<fs::path> hosts = fuzz::kept_hosts(fs::file_type::directory);
  const fs::path& host = hosts[input.number() % hosts.size()];
  const Scratch copy(fs::temp_directory_path() / fmt::format("laggard-fuzz-{}", getpid()));
  fs::copy(host, copy.path, fs::copy_options::recursive | fs::copy_options::skip_symlinks);
  // Its second copies would mend most damage.
  if (input.number() % 4 != 0) fs::remove(copy.path / "heads");
  std::vector<fs::path> files(fs::directory_iterator(copy.path), {});
  std::ranges::sort(files);
  damage(files[input.number() % files.size()], input);
  try {
    old::convert({&copy.path, 1}, [&](const auto&, const std::string& segment, const auto&) {
      fuzz::salvage_or_refuse(fuzz::log_beside(host), segment);
    });
  } catch (const Error&) {
    return;
  }
}

}  // namespace
}  // namespace laggard::salvage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  google::protobuf::SetLogHandler(nullptr);
  laggard::salvage::run(laggard::fuzz::Input({reinterpret_cast<const char*>(data), size}));
  return 0;
}
