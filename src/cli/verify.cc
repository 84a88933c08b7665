#include "query/verify.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/trace_flags.h"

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

Action define(CLI::App& app) {
  const auto flags = std::make_shared<TraceFlags>();
  flags->add_to(app);
  const CLI::Option* decode =
      app.add_flag("--decode")->description("Also decode every value, which is slower");
  const CLI::Option* json = app.add_flag("--json")->description("Print one JSON object");
  app.footer(
      "The exit status is 0 only if the trace is intact.\n\n"
      "Example:\n"
      "  laggard verify run.lag");
  return [=] {
    const query::Trace trace(flags->source(flags->name()));
    const std::vector<std::string> damage = query::find_damage(
        trace, decode->as<bool>() ? query::Thoroughness::kDecode : query::Thoroughness::kChecksums);
    const nlohmann::ordered_json verdict = {{"intact", damage.empty()},
                                            {"state", trace.state()},
                                            {"steps", trace.steps()},
                                            {"bytes", trace.stored_bytes()},
                                            {"damage", damage}};
    write_stdout(json->as<bool>() ? verdict.dump() + '\n' : for_people(trace, damage));
    return damage.empty() ? 0 : 1;
  };
}

const Command kVerify(Topic::kRead, "verify", "Check every byte of a trace against its checksums",
                      define);

}  // namespace
}  // namespace laggard::cli
