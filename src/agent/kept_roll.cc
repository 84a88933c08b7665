#include "agent/kept_roll.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "format/record.h"

namespace laggard::tree {

KeptRoll::KeptRoll(const std::filesystem::path& rings, const std::string& run,
                   int64_t opened_unix_ns)
    : path_(rings / "roll"), owner_(fmt::format("{} {} ", run, opened_unix_ns)) {}

uint64_t KeptRoll::checksum_of(const std::string& bytes) const {
  return format::checksum(owner_ + bytes);
}

format::Ledger KeptRoll::read() const {
  std::ifstream file(path_, std::ios::binary);
  uint64_t checksum = 0;
  std::ostringstream bytes;
  (file >> checksum).ignore();
  bytes << file.rdbuf();
  format::Ledger ledger;
  if (checksum != checksum_of(bytes.str()) || !ledger.ParseFromString(bytes.str())) return {};
  return ledger;
}

void KeptRoll::write(const format::Ledger& ledger) const {
  const std::string bytes = ledger.SerializeAsString();
  const std::filesystem::path draft = path_.string() + ".new";
  std::ofstream file(draft, std::ios::binary);
  file << checksum_of(bytes) << '\n' << bytes;
  file.close();
  std::error_code ignored;
  if (file) std::filesystem::rename(draft, path_, ignored);
}

}  // namespace laggard::tree
