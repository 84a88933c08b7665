// Removing a scratch folder that a process leaves behind when it is interrupted or killed.
#pragma once

#include <filesystem>
#include <optional>

#include "launch/process/process.h"

namespace laggard::launch {

// While one exists, the folder goes soon after this process, however that ends.
class Sweeper {
 public:
  explicit Sweeper(const std::filesystem::path& folder);

 private:
  std::optional<Process> process_;
};

}  // namespace laggard::launch
