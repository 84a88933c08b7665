#include "paths/note.h"

#include <cstdio>
#include <fstream>
#include <iterator>

namespace laggard::paths {

std::string read_note(const std::filesystem::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

bool write_note(const std::filesystem::path& path, std::string_view bytes) {
  const std::filesystem::path draft = with_suffix(path, ".new");
  std::ofstream file(draft);
  file << bytes;
  file.close();
  return file && std::rename(draft.c_str(), path.c_str()) == 0;
}

}  // namespace laggard::paths
