#include <fmt/format.h>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/trace_flags.h"
#include "model/error.h"
#include "model/text.h"
#include "paths/renaming.h"

namespace laggard::cli {
namespace {

Action define(CLI::App& app) {
  const auto flags = std::make_shared<TraceFlags>();
  flags->add_to(app);
  const auto files = std::make_shared<std::vector<std::filesystem::path>>();
  app.add_option("--from", *files,
                 "Unstripped copies of the program or its libraries, or their debug files")
      ->required()
      ->check(CLI::ExistingFile);
  const CLI::Option* out = app.add_option("--out")->description("The new trace")->required();
  app.footer("Example:\n  laggard name run.lag --from build/model --out named.lag");
  return [=] {
    format::NewFile copy(out->as<std::string>());
    const size_t named = paths::copy_with_names(*flags->source(flags->name()), *files, copy);
    if (named == 0) throw Error("those files are stripped too");
    copy.finish_durably();
    write_stdout(
        fmt::format("Named {} in {}.\n", count_text(named, "function"), out->as<std::string>()));
    return 0;
  };
}

const Command kName(Topic::kRead, "name", "Give the trace of a stripped program its names", define);

}  // namespace
}  // namespace laggard::cli
