#include "store/segment_client.h"

#include <map>
#include <set>
#include <utility>

#include "store/segment_holders.h"
#include "store/session.h"

namespace laggard::store {
namespace {

using namespace std::chrono_literals;

// A store that has sent nothing for so long is passed over.
constexpr net::Time kPatience = 2s;
constexpr net::Time kRepeat = 500ms;

// Puts one question to some stores, and gathers their answers.
class Asker final : public net::Node {
 public:
  explicit Asker(const net::Cluster& cluster) : loop_(client_options(cluster)) {}

  std::map<net::Address, SegmentMessage> ask(const std::vector<net::Address>& stores,
                                             SegmentMessage question, size_t enough) {
    question_ = std::move(question);
    awaited_ = {stores.begin(), stores.end()};
    asked_at_ = net::kAtOnce;
    const auto is_done = [&] { return answers_.size() >= enough || awaited_.empty(); };
    const auto is_arriving = [&](const net::Address& store) {
      return loop_.receiving_at(store) > loop_.now() - kPatience;
    };
    while (!loop_.run_until(*this, is_done, kPatience) &&
           std::ranges::any_of(awaited_, is_arriving)) {
    }
    return std::exchange(answers_, {});
  }

 private:
  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override {
    auto message = parse_segment_message(service, bytes);
    if (message && message->name() == question_.name() && awaited_.erase(from) > 0)
      answers_[from] = *std::move(message);
  }
  void on_gone(const net::Address& peer) override { awaited_.erase(peer); }
  void on_tick() override {
    if (asked_at_ > loop_.now() - kRepeat) return;
    for (const net::Address& store : awaited_) {
      if (loop_.receiving_at(store) <= asked_at_ || asked_at_ == net::kAtOnce)
        send(loop_, store, question_);
    }
    asked_at_ = loop_.now();
  }

  net::EventLoop loop_;
  SegmentMessage question_;
  std::set<net::Address> awaited_;
  std::map<net::Address, SegmentMessage> answers_;
  net::Time asked_at_{};
};

}  // namespace

// A segment that counts is on two stores, so any two list it. They may say that one was replaced.
void fetch_segments(const net::Cluster& cluster, const std::string& run,
                    const std::function<bool(const SegmentName&)>& is_wanted,
                    const std::function<void(const std::string& name, std::string bytes)>& take) {
  Asker asker(cluster);
  SegmentMessage list = segment_message(SegmentMessage::LIST, run);
  list.set_last_rank(UINT32_MAX);
  std::map<std::string, std::vector<net::Address>> holders;
  Directory directory(cluster.stores);
  for (std::vector<net::Address> asked; asked != directory.addresses();) {
    asked = directory.addresses();
    for (const auto& [store, listing] : asker.ask(asked, list, 2)) {
      learn_roster(listing, directory);
      for (const std::string& name : listing.names()) holders[name].push_back(store);
    }
  }
  std::set<net::Address> silent;
  for (const auto& [name, stores] : holders) {
    const std::optional<SegmentName> parts = SegmentName::parse(name);
    if (!parts || !is_wanted(*parts)) continue;
    for (const net::Address& store : stores) {
      if (silent.contains(store)) continue;
      auto answers = asker.ask({store}, segment_message(SegmentMessage::GET, run, name), 1);
      if (answers.empty()) silent.insert(store);
      if (!is_called(answers[store].bytes(), name)) continue;
      take(name, std::move(*answers[store].mutable_bytes()));
      break;
    }
  }
}

}  // namespace laggard::store
