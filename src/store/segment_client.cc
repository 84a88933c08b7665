#include "store/segment_client.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <utility>

#include "store/segment_holders.h"
#include "store/session.h"

namespace laggard::store {
namespace {

using namespace std::chrono_literals;
using Answers = std::map<net::Address, SegmentMessage>;

// After so much silence, the next holder is asked too, or the third store's list is done without.
constexpr net::Time kShortWait = 2s;
// Each repeat may put another copy of a segment on a link that is merely slow, so the pause
// doubles.
constexpr net::Time kFirstRepeat = 500ms;
constexpr net::Time kLongestRepeat = 8s;

// Puts one question to some stores, and gathers their answers.
class Asker final : public net::Node {
 public:
  explicit Asker(const net::Cluster& cluster) : loop_(client_options(cluster)) {}

  void begin(SegmentMessage question) {
    question_ = std::move(question);
    awaited_.clear();
    answers.clear();
  }
  void ask(const net::Address& store) { awaited_[store] = {}; }
  // Or until all have answered, have gone, or have sent nothing for `patience`.
  void wait_until(const std::function<bool()>& is_enough, net::Time patience) {
    const auto is_done = [&] { return awaited_.empty() || is_enough(); };
    const auto is_arriving = [&](const auto& entry) {
      return loop_.receiving_at(entry.first) > loop_.now() - patience;
    };
    while (!loop_.run_until(*this, is_done, patience) &&
           std::ranges::any_of(awaited_, is_arriving)) {
    }
  }

  Answers answers;

 private:
  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override {
    // A link keeps its order. So a store that answers only the second question knows no segments.
    auto message =
        service == net::Service::kStore ? SegmentMessage() : parse_segment_message(service, bytes);
    if (service == net::Service::kStore &&
        (question_.kind() == SegmentMessage::GET ||
         parse(bytes).value_or(Message()).status().serial() != question_.serial()))
      return;
    if (message && (service == net::Service::kStore || is_answer(*message)) &&
        awaited_.erase(from) > 0)
      answers[from] = *std::move(message);
  }
  bool is_answer(const SegmentMessage& message) const {
    return question_.kind() == SegmentMessage::BROWSE ? message.serial() == question_.serial()
                                                      : message.name() == question_.name();
  }
  void on_gone(const net::Address& peer) override { awaited_.erase(peer); }
  void on_tick() override {
    for (auto& [store, asked] : awaited_) {
      if (asked.at > loop_.now() - asked.pause) continue;
      if (asked.at == net::kAtOnce || loop_.receiving_at(store) <= asked.at) send_to(store);
      asked = {loop_.now(), std::clamp(2 * asked.pause, kFirstRepeat, kLongestRepeat)};
    }
  }

  void send_to(const net::Address& store) {
    send(loop_, store, question_);
    if (question_.kind() == SegmentMessage::GET) return;
    Message look;
    look.mutable_ask()->set_run(question_.run());
    look.mutable_ask()->set_intent(Ask::LOOK);
    look.mutable_ask()->set_serial(question_.serial());
    send(loop_, store, look);
  }

  net::EventLoop loop_;
  SegmentMessage question_;
  struct Asked {
    net::Time at = net::kAtOnce;
    net::Time pause{};
  };
  std::map<net::Address, Asked> awaited_;
};

class SegmentFetcher {
 public:
  SegmentFetcher(const net::Cluster& cluster, std::string run, net::Time patience)
      : asker_(cluster), directory_(cluster.stores), run_(std::move(run)), patience_(patience) {}

  // A segment that counts is on two stores, so any two list it. They may say that one was replaced.
  std::map<std::string, std::set<net::Address>> list() {
    std::map<std::string, std::set<net::Address>> holders;
    SegmentMessage question = segment_message(SegmentMessage::LIST, run_);
    question.set_last_rank(UINT32_MAX);
    const auto are_enough = [&] {
      const auto is_whole = [](const auto& answer) { return !answer.second.is_partial(); };
      return asker_.answers.size() == kStores ||
             std::ranges::count_if(asker_.answers, is_whole) >= 2;
    };
    for (std::vector<net::Address> asked; asked != directory_.addresses();) {
      asked = directory_.addresses();
      question.set_serial(question.serial() + 1);
      asker_.begin(question);
      for (const net::Address& store : asked) asker_.ask(store);
      asker_.wait_until(are_enough, patience_);
      if (are_enough()) asker_.wait_until([] { return false; }, kShortWait);
      for (const auto& [store, listing] : asker_.answers) {
        learn_roster(listing, directory_);
        for (const std::string& name : listing.names()) holders[name].insert(store);
        for (const std::string& name : listing.damaged_names()) holders[name].insert(store);
      }
    }
    if (!are_enough()) unread.emplace_back(kTooFewLists);
    return holders;
  }

  std::vector<std::string> copies_of(const std::string& name,
                                     const std::set<net::Address>& holders) {
    std::vector<net::Address> stores(holders.begin(), holders.end());
    for (const net::Address& store : directory_.addresses()) {
      if (!holders.contains(store)) stores.push_back(store);
    }
    std::ranges::stable_sort(stores, {}, [&](const auto& one) { return slow_.contains(one); });
    std::erase_if(stores, [&](const net::Address& store) { return silent_.contains(store); });

    Answers& answers = asker_.answers;
    const auto has_bytes = [&] {
      return std::ranges::any_of(answers, [](auto& one) { return !one.second.bytes().empty(); });
    };
    asker_.begin(segment_message(SegmentMessage::GET, run_, name));
    for (auto store = stores.begin(); store != stores.end() && !has_bytes(); ++store) {
      asker_.ask(*store);
      asker_.wait_until([&] { return answers.contains(*store) || has_bytes(); }, kShortWait);
      if (!answers.contains(*store)) slow_.insert(*store);
    }
    asker_.wait_until(has_bytes, patience_);

    std::vector<std::string> damaged;
    for (auto& [store, answer] : answers) {
      if (is_called(answer.bytes(), name)) return {std::move(*answer.mutable_bytes())};
      if (!answer.damaged_bytes().empty()) damaged.push_back(answer.damaged_bytes());
    }
    for (const net::Address& store : stores) {
      if (!answers.contains(store)) silent_.insert(store);
    }
    for (const net::Address& store : holders) {
      const std::string why = answers.contains(store) ? answers[store].problem() : "no answer came";
      if (!why.empty())
        unread.push_back(fmt::format("store {} did not give segment {}: {}", store, name, why));
    }
    return damaged;
  }

  std::vector<std::string> unread;

 private:
  Asker asker_;
  Directory directory_;
  const std::string run_;
  const net::Time patience_;
  std::set<net::Address> slow_;    // They are asked last,
  std::set<net::Address> silent_;  // and these no more.
};

}  // namespace

std::map<std::string, uint64_t> runs_with_segments(const net::Cluster& cluster,
                                                   const net::Address& store) {
  constexpr const char* kAfterAllNames = "~";
  std::map<std::string, uint64_t> runs;
  Asker asker(cluster);
  for (SegmentMessage question = segment_message(SegmentMessage::BROWSE, kFirstRunName);;) {
    question.set_serial(runs.size() + 1);
    asker.begin(question);
    asker.ask(store);
    asker.wait_until([] { return false; }, kShortWait);
    const SegmentMessage& page = asker.answers[store];
    if (page.names().empty()) return runs;
    runs[page.run()] = page.run_bytes();
    question = segment_message(SegmentMessage::BROWSE, page.run(), kAfterAllNames);
  }
}

std::vector<std::string> fetch_segments(
    const net::Cluster& cluster, const std::string& run, net::Time patience,
    const std::function<bool(const SegmentName&)>& is_wanted,
    const std::function<void(const std::string& name, std::string bytes)>& take) {
  SegmentFetcher fetcher(cluster, run, patience);
  for (const auto& [name, holders] : fetcher.list()) {
    const std::optional<SegmentName> parts = SegmentName::parse(name);
    if (!parts || !is_wanted(*parts)) continue;
    for (std::string& bytes : fetcher.copies_of(name, holders)) take(name, std::move(bytes));
  }
  return fetcher.unread;
}

}  // namespace laggard::store
