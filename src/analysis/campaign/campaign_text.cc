// A campaign in words and tables.
#include <algorithm>
#include <set>

#include "analysis/campaign/campaign.h"
#include "analysis/report/wording.h"
#include "analysis/wording/figures.h"
#include "query/alerts.h"

namespace laggard::analysis {
namespace {

std::string jobs_text(std::span<const uint32_t> numbers) {
  return fmt::format("job{} {}", numbers.size() > 1 ? "s" : "", ranks_text(numbers));
}

std::string share_text(const Campaign& campaign, double ns) {
  return analysis::share_text(ns, campaign.wall_ns());
}

// The fix is the one that suits its costliest job, unless the jobs show a host to be at fault.
std::string saving_sentence(const Campaign& campaign, const Recurrence& cause) {
  const Sighting& worst = cause.costliest();
  Fix fix = cause.follows == Follows::kHost
                ? Fix{"Fixing it", {}}
                : fix_of(worst.finding, campaign.jobs[worst.job].wall_ns);
  fix.saving = cause.saving(fix.keeps_the_work);
  if (fix.saving.most_ns <= 0) return "";
  return fmt::format(" {} would probably save {}.", fix.words,
                     saving_text(fix.saving, campaign.wall_ns()));
}

std::string followed_hosts_text(const Recurrence& cause) {
  std::set<std::string> names;
  for (const Sighting& sighting : cause.sightings) {
    for (const HostPart& part : sighting.parts) {
      if (part.follows == Follows::kHost) names.insert(part.host);
    }
  }
  return names.size() == 1 ? printable(*names.begin()) : count_text(names.size(), "host");
}

Section restarts(const Campaign& campaign) {
  Section section = {"What restarts cost"};
  std::vector<std::string>& lines = section.lines;
  if (const std::optional<double> ns = campaign.pause_ns()) {
    lines.push_back(fmt::format(
        "{} passed between one job's end and the next one's first step, besides the jobs' time.",
        duration_text(*ns)));
  }
  for (const Job& job : campaign.jobs) {
    if (job.left_out_ns < kLeastSpellNs) continue;
    lines.push_back(
        fmt::format("Job {} went on for {} after its last saved step, which is in no other figure.",
                    job.number, duration_text(job.left_out_ns)));
  }
  if (!campaign.overlapping.empty()) {
    lines.push_back(
        fmt::format("No pause is counted before {}, since the job before had not ended. Check the "
                    "traces' order.",
                    jobs_text(campaign.overlapping)));
  }
  if (std::ranges::any_of(campaign.jobs, [](const Job& of) {
        return !of.subject->trace.has_clock() || of.subject->trace.block_count() == 0;
      }))
    lines.emplace_back(
        "The time between jobs is unknown where a trace has no clock, or no saved step.");
  if (const double ns = sum_of(campaign.jobs, &Job::set_up_ns); ns > 0)
    lines.push_back(fmt::format("Setting up again probably made first steps longer by {}.",
                                share_text(campaign, ns)));
  if (const uint64_t steps = sum_of(campaign.jobs, &Job::redone_steps); steps > 0) {
    lines.push_back(fmt::format("Later jobs did {} again, which wasted {}.",
                                count_text(steps, "step"),
                                share_text(campaign, sum_of(campaign.jobs, &Job::redone_ns))));
  } else if (campaign.unlabelled.empty()) {
    lines.emplace_back("No saved step was done again.");
  }
  if (!campaign.unlabelled.empty()) {
    lines.push_back(
        fmt::format("Whether {} did steps again is unknown: that takes the program's own step "
                    "numbers as labels, and labels that count up from 0 look like none.",
                    jobs_text(campaign.unlabelled)));
  }
  return section;
}

// The steps before a hang may well have been fine, which is then not the news.
Section opening(const Campaign& campaign) {
  Section section;
  for (const Job& job : campaign.jobs) {
    if (const format::Alert* hang = query::last_hang(job.subject->trace)) {
      section.lines.push_back(
          fmt::format("Job {} ended while it hung. {}", job.number, query::alert_story(*hang)));
    }
  }
  section.lines.push_back(headline(campaign));
  return section;
}

Section causes(const Campaign& campaign, size_t rows) {
  Section section = {.title = "What to fix, the costliest first", .bullets = true};
  size_t hidden = 0;
  for (const Recurrence& cause : campaign.causes) {
    if (section.lines.size() < rows || cause.saving().ns >= kLargeLoss / 2 * campaign.wall_ns()) {
      section.lines.push_back(describe(campaign, cause));
    } else {
      ++hidden;
    }
  }
  if (hidden > 0)
    section.lines.push_back(fmt::format("--top shows {}.", count_text(hidden, "smaller finding")));
  if (campaign.causes.empty())
    return {"", {"The jobs' saved steps show no cause that is large or clear enough to name."}};
  return section;
}

Section hosts(const Campaign& campaign, size_t rows) {
  Section section = {"Slow hosts",
                     {},
                     {{"Host", "Slow in", "Jobs", "Probable cost", "Probably at fault"}, "<><><"}};
  for (const SlowHost& host : first_of(campaign.slow_hosts, rows)) {
    section.table.rows.push_back(
        {printable(host.name),
         fmt::format("{} of {}", host.slow_in.size(), count_text(host.ran_in, "job")),
         ranks_text(
             mapped(host.slow_in, [&](size_t of) -> uint32_t { return campaign.jobs[of].number; })),
         duration_text(host.lost_ns),
         host.is_proven ? "the host" : "the host, or its ranks' work"});
  }
  if (const std::vector<std::string> names = campaign.excluded(); !names.empty())
    section.lines.push_back(fmt::format("For the next job: --exclude={}", fmt::join(names, ",")));
  return section;
}

Section jobs(const Campaign& campaign) {
  Section section = {"The jobs",
                     {},
                     {{"Job", "Trace", "Ranks", "Steps", campaign.pause_ns() ? "Pause" : "", "Took",
                       campaign.knows_redone_steps ? "Redone" : "", "Balance", "State"},
                      "><>>>>>><"}};
  for (const Job& job : campaign.jobs) {
    section.table.rows.push_back(
        {std::to_string(job.number), printable(job.subject->name),
         count_text(job.report.at("ranks").get<uint64_t>()),
         job.steps.count > 0 ? to_text(job.steps) : "none",
         job.pause_ns ? duration_text(*job.pause_ns) : "", duration_text(job.wall_ns),
         job.redone_steps > 0 ? count_text(job.redone_steps, "step") : "",
         job.work.max_ns > 0 ? fmt::format("{:.2f}", job.work.balance()) : "",
         std::string(job.subject->trace.state())});
  }
  return section;
}

}  // namespace

std::string headline(const Campaign& campaign) {
  const double wall_ns = campaign.wall_ns();
  if (wall_ns <= 0) return "No time was recorded in these jobs, so there is nothing to report.";
  const auto rows = summed_rows(campaign, "account", "part", {"ns"});
  const auto parts = mapped(rows, [](const nlohmann::ordered_json& of) {
    return AccountPart{.name = "",
                       .label = of.at("label").get_ref<const std::string&>(),
                       .ns = of.at("ns"),
                       .is_estimate = of.at("estimate")};
  });
  const bool is_estimate = std::ranges::any_of(campaign.jobs, &Job::is_wall_estimated);
  return fmt::format("{} {}took {}: {}.", count_text(campaign.jobs.size(), "job"),
                     is_estimate ? "probably " : "", duration_text(wall_ns),
                     shares_text(parts, wall_ns));
}

std::string_view title_of(const Recurrence& cause) {
  const Sighting& worst = cause.costliest();
  if (worst.finding.kind > Finding::Kind::kSlowHost || cause.follows == Follows::kUnknown ||
      cause.follows == Follows::kBoth)
    return worst.title;
  if (cause.follows == Follows::kRanks) return "Overloaded";
  return worst.fills_hosts ? "Slow host" : "Slow part of a host";
}

std::string when_text(const Campaign& campaign, const Recurrence& cause) {
  return "in " + jobs_text(mapped(cause.jobs(),
                                  [&](size_t of) -> uint32_t { return campaign.jobs[of].number; }));
}

std::string describe(const Campaign& campaign, const Recurrence& cause) {
  const Sighting& worst = cause.costliest();
  std::string text = fmt::format("{}: in job {}, {} ", title_of(cause),
                                 campaign.jobs[worst.job].number, worst.statement);
  text += cause.sightings.size() == 1
              ? fmt::format("That is {} of the campaign.", steps_text(cause.steps()))
              : fmt::format("It shows in {} of {} jobs, within {} of the campaign.",
                            cause.jobs().size(), campaign.jobs.size(), steps_text(cause.steps()));
  if (cause.follows == Follows::kHost)
    return text + " It stays with the host when other ranks run there." +
           saving_sentence(campaign, cause);
  if (cause.follows == Follows::kRanks)
    text += " It stays with the ranks when they run on other hosts.";
  if (cause.follows == Follows::kBoth)
    text += fmt::format(
        " It probably has two causes: some of it stays with {} when other ranks run there, and "
        "some with "
        "the ranks when they run on other hosts.",
        followed_hosts_text(cause));
  return text + saving_sentence(campaign, cause) + worst.advice;
}

std::vector<std::string> notes(const Campaign& campaign) {
  using Note = std::pair<std::string, std::vector<uint32_t>>;
  std::vector<Note> all;
  for (const Job& job : campaign.jobs) {
    for (const std::string& text : job.notes) {
      auto note = std::ranges::find(all, text, &Note::first);
      if (note == all.end()) note = all.insert(note, {text, {}});
      note->second.push_back(job.number);
    }
  }
  return mapped(
      all, [](const Note& of) { return fmt::format("In {}: {}", jobs_text(of.second), of.first); });
}

Document to_document(const Campaign& campaign, size_t rows) {
  Document document = {
      fmt::format("A campaign of {}, {}", count_text(campaign.jobs.size(), "job"),
                  campaign.steps().first > 0 ? steps_text(campaign.steps())
                                             : count_text(campaign.steps().count, "step")),
      {opening(campaign),
       causes(campaign, rows),
       hosts(campaign, rows),
       restarts(campaign),
       jobs(campaign),
       {.title = "Notes, in each job's own steps and times",
        .lines = notes(campaign),
        .bullets = true}}};
  std::erase_if(document.sections,
                [](auto& of) { return of.lines.empty() && of.table.rows.empty(); });
  return document;
}

// Of its report, a page without a timeline shows only the account, and whether there is damage.
std::string to_html(const Document& document, const Campaign& campaign) {
  const Job& job = *std::ranges::max_element(
      campaign.jobs, {}, [](const Job& of) { return of.report.at("damage").size(); });
  query::Selection nothing = query::Selection::all(job.subject->trace);
  nothing.steps = {job.subject->trace.steps(), 1};
  Report frame(job.subject->trace, nothing);
  frame.account = sum_of(campaign.jobs, &Job::account);
  frame.series.wall_ns = campaign.wall_ns();
  frame.series.unreadable = job.unreadable;
  return to_html(document, frame);
}

}  // namespace laggard::analysis
