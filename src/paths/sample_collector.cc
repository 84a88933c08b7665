#include "paths/sample_collector.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "recorder/library/clock.h"

namespace laggard::paths {
namespace {

// It takes this long to see what a program does.
constexpr int64_t kShortestSamplingNs = 2'000'000'000;
// A longer silence of Python's sampler says nothing of the function that it then finds.
constexpr int64_t kLongestPythonSampleNs = 1'000'000'000;
// Python's samples are written some milliseconds after their time.
constexpr int64_t kSampleDelayNs = 20'000'000;

template <size_t kBytes>
std::string text_of(const char (&bytes)[kBytes]) {
  return {bytes, strnlen(bytes, kBytes)};
}

}  // namespace

SampleCollector::SampleCollector(PathFile& file, CallPaths& paths, Names& names,
                                 WorkProfile& profile)
    : file_(file), paths_(paths), names_(names), profile_(profile) {}

void SampleCollector::prepare(int64_t now_ns) {
  if (file_.is_python == 0) {
    sampler_ = CpuSampler::prepare(file_.thread);
    refused_ = sampler_ == nullptr;
    if (refused_) return;
  }
  // Python samples itself from its start.
  if (sampler_ == nullptr && started_ns_ == 0 && file_.sampling != 0 &&
      file_.python_samples_taken < kPythonSamples) {
    now_ns = file_.opened_ns;
  } else {
    visits_read_ = file_.visits_logged;
    python_samples_read_ = file_.python_samples_taken;
  }
  started_ns_ = watched_from_ns_ = last_python_sample_ns_ = now_ns;
  file_.sampling = sampling_ = true;
}

void SampleCollector::start() {
  sampler_->start();
  started_ = true;
  started_ns_ = watched_from_ns_ = clock_ns(CLOCK_MONOTONIC);
}

void SampleCollector::stop() {
  file_.sampling = sampling_ = started_ = false;
  sampler_.reset();
  samples_.clear();
}

void SampleCollector::take_python_samples() {
  const uint64_t taken = file_.python_samples_taken;
  if (taken - python_samples_read_ > kPythonSamples) python_samples_read_ = taken;
  for (; python_samples_read_ < taken; ++python_samples_read_) {
    const PythonSample sample = file_.python_samples[python_samples_read_ % kPythonSamples];
    const int64_t ns = sample.at_ns - std::exchange(last_python_sample_ns_, sample.at_ns);
    if (ns <= 0 || ns > kLongestPythonSampleNs || sample.function[0] == '\0') continue;
    Name* name =
        names_.intern({{.name = text_of(sample.function), .source = text_of(sample.source)}});
    samples_.push_back({sample.at_ns, static_cast<double>(ns), name, {}});
  }
}

void SampleCollector::take_samples(int64_t now_ns) {
  if (sampler_ == nullptr) return take_python_samples();
  std::vector<CpuSample> taken;
  const auto needs_stack = [&](const Registers& at) { return paths_.needs_stack(at); };
  if (!sampler_->take(taken, needs_stack)) watched_from_ns_ = now_ns;
  for (CpuSample& sample : taken) {
    samples_.push_back({sample.at_ns, CpuSampler::kPeriodNs, nullptr, std::move(sample)});
  }
}

// Samples before `begin_ns` fell in calls, or in visits too short to log.
SampledTime SampleCollector::sampled_up_to(int64_t begin_ns, int64_t end_ns, double share_on_core) {
  SampledTime sampled;
  begin_ns = std::max(begin_ns, watched_from_ns_);
  for (; !samples_.empty() && samples_.front().at_ns <= end_ns; samples_.pop_front()) {
    const Sample& sample = samples_.front();
    if (sample.at_ns < begin_ns) continue;
    sampled.ns[sample.name != nullptr ? sample.name : paths_.name_of_sample(sample.cpu)] +=
        sample.ns;
  }
  // Python's sampler sees a function that sleeps, too, so there is no other time.
  if (sampler_ != nullptr && begin_ns < end_ns) {
    sampled.expected_ns = static_cast<double>(end_ns - begin_ns) * share_on_core;
  }
  watched_from_ns_ = std::max(watched_from_ns_, end_ns);
  return sampled;
}

void SampleCollector::collect(int64_t now_ns, int64_t steady_since_ns, double share_on_core,
                              bool may_sample) {
  const Purpose purpose = file_.now.purpose;
  const auto open_meter = static_cast<uint16_t>(file_.now.meter % kMaxRegions);
  const bool works_on = steady_since_ns < now_ns && purpose.activity == Activity::kWork;

  if (sampling_) {
    const uint64_t logged = file_.visits_logged.load(std::memory_order_acquire);
    take_samples(now_ns);
    visits_read_ = std::max(visits_read_, logged - std::min<uint64_t>(logged, kVisits * 7 / 8));
    const int64_t settled_ns = may_sample ? now_ns - kSampleDelayNs : INT64_MAX;
    for (; visits_read_ < logged; ++visits_read_) {
      const Visit visit = file_.visits[visits_read_ % kVisits];
      if (visit.end_ns > settled_ns) break;
      if (visit.end_ns <= started_ns_ || visit.ns <= 0 || visit.meter >= kMaxRegions) continue;
      SampledTime sampled = sampled_up_to(visit.end_ns - visit.ns, visit.end_ns, share_on_core);
      if (open_visit_) sampled.add(std::exchange(open_visit_, {})->sampled);
      const int64_t watched_ns = std::clamp<int64_t>(visit.end_ns - started_ns_, 1, visit.ns);
      profile_.add_visit(visit.meter, visit.end_ns, visit.ns, watched_ns, sampled);
    }
    if (works_on && visits_read_ == logged) {
      if (!open_visit_) open_visit_ = {open_meter, file_.opened_ns, INT64_MAX, {}};
      open_visit_->begin_ns = steady_since_ns;
      open_visit_->sampled.add(
          sampled_up_to(steady_since_ns, now_ns - kSampleDelayNs, share_on_core));
    }
    while (!samples_.empty() && samples_.front().at_ns < now_ns - kShortestSamplingNs) {
      samples_.pop_front();
    }
  }

  const bool just_begun = started_ns_ == 0 || now_ns - started_ns_ < kShortestSamplingNs;
  const bool unusual = works_on && profile_.is_unusual(open_meter, now_ns - steady_since_ns);
  const bool wanted = profile_.wants_samples(sampling_) || just_begun || unusual ||
                      (open_visit_ && visits_read_ < file_.visits_logged);
  if (may_sample && wanted && !sampling_ && !refused_) {
    prepare(now_ns);
  } else if ((sampling_ || file_.sampling != 0) && !(may_sample && wanted)) {
    stop();
    if (may_sample) open_visit_.reset();
  }
}

}  // namespace laggard::paths
