#include "launch/free_name.h"

#include <fcntl.h>

#include <boost/algorithm/string/replace.hpp>

#include "format/new_file.h"
#include "model/error.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

bool is_taken(const fs::path& path) {
  std::error_code shown_by_the_next_use;
  return fs::exists(fs::symlink_status(path, shown_by_the_next_use));
}

}  // namespace

fs::path first_free(const fs::path& wanted) { return take_name(wanted, std::not_fn(is_taken)); }

fs::path private_name(const fs::path& wanted) {
  return format::draft_name_in(wanted.parent_path());
}

fs::path write_under_free_name(const fs::path& wanted, const PathTest& is_own,
                               const std::function<void(const fs::path&)>& write) {
  fs::path first =
      take_name(wanted, [&](const fs::path& path) { return !is_taken(path) || is_own(path); });
  if (is_own(first)) return first;
  const fs::path draft = private_name(wanted);
  std::error_code moved;
  try {
    write(draft);
    fs::path out = take_name(wanted, [&](const fs::path& path) {
      return format::give_name(draft, path) || is_own(path);
    });
    fs::remove(draft, moved);
    format::File(fs::absolute(out).parent_path(), O_RDONLY).sync();
    return out;
  } catch (const std::exception& error) {
    fs::remove(draft, moved);
    if (is_own(first)) return first;
    throw Error("{}",
                boost::replace_all_copy(std::string(error.what()), draft.string(), first.string()));
  }
}

}  // namespace laggard::launch
