#include "query/verify.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/trace_flags.h"
#include "model/text.h"

namespace laggard::cli {
namespace {

std::string for_people(const query::Trace& trace, const std::vector<std::string>& damage) {
  if (damage.empty()) {
    return fmt::format("Intact: {} in {}, {}.\n", count_text(trace.steps(), "step"),
                       size_text(trace.stored_bytes()), trace.state());
  }
  return fmt::format("{}\nDamaged. Of steps 0-{}, those not named above can be read.\n",
                     fmt::join(damage, "\n"), std::max<uint64_t>(trace.steps(), 1) - 1);
}

struct Flags {
  TraceFlags trace;
  bool decode = false;
  bool json = false;
};

int run(const Flags& flags) {
  const query::Trace trace(flags.trace.source(flags.trace.name()));
  const std::vector<std::string> damage = query::find_damage(
      trace, flags.decode ? query::Thoroughness::kDecode : query::Thoroughness::kChecksums);
  const nlohmann::ordered_json verdict = {{"intact", damage.empty()},
                                          {"state", trace.state()},
                                          {"steps", trace.steps()},
                                          {"bytes", trace.stored_bytes()},
                                          {"damage", damage}};
  write_stdout(flags.json ? verdict.dump() + '\n' : for_people(trace, damage));
  return damage.empty() ? 0 : 1;
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  // It also finds a faulty writer. It is off because checksums find all damage, far sooner. Use it
  // on a trace that reads wrongly though it is intact. See journal/figures-of-1.1.md.
  app.add_flag("--decode", flags.decode, "Also decode every value, which is slower");
  app.add_flag("--json", flags.json, "Print one JSON object");
  app.footer(
      "The exit status is 0 only if the trace is intact.\n\n"
      "Example:\n"
      "  laggard verify run.lag");
}

const Command kVerify(Topic::kRead, "verify", "Check every byte of a trace against its checksums",
                      define, run);

}  // namespace
}  // namespace laggard::cli
