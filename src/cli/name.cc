#include <fmt/format.h>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/trace_flags.h"
#include "model/error.h"
#include "model/text.h"
#include "paths/renaming.h"

namespace laggard::cli {
namespace {

struct Flags {
  TraceFlags trace;
  std::vector<std::filesystem::path> files;
  std::string out;
};

int run(const Flags& flags) {
  format::NewFile copy(flags.out);
  const size_t named =
      paths::copy_with_names(*flags.trace.source(flags.trace.name()), flags.files, copy);
  if (named == 0) throw Error("those files are stripped too");
  copy.finish_durably();
  write_stdout(fmt::format("Named {} in {}.\n", count_text(named, "function"), flags.out));
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  app.add_option("--from", flags.files,
                 "Unstripped copies of the program or its libraries, or their debug files")
      ->required()
      ->check(CLI::ExistingFile);
  add_value(app, "--out", "FILE", flags.out, "The new trace")->required();
  app.footer("Example:\n  laggard name run.lag --from build/model --out named.lag");
}

const Command kName(Topic::kRead, "name", "Give the trace of a stripped program its names", define,
                    run);

}  // namespace
}  // namespace laggard::cli
