#include "sim/clients.h"

#include "sim/violation.h"
#include "store/log_reader.h"
#include "store/proposer.h"
#include "tree/wire/plan.h"

namespace laggard::sim {
namespace {

class Reader : public net::Node {
 public:
  Reader(Machine& machine, const net::Cluster& cluster, History& history)
      : machine_(machine),
        random_(machine.random()),
        history_(history),
        reader_(machine, store::Directory(cluster.stores), history.run()) {}

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override {
    reader_.on_message(from, service, bytes);
    advance();
  }

  void on_tick() override {
    reader_.on_tick();
    advance();
  }

 private:
  void advance() {
    if (reader_.busy()) return;
    if (!owed_) return look();
    const store::Mark& saved = reader_.saved();
    if (read_.records() < saved.records()) {
      return reader_.read_records(read_, saved, [this](std::string_view bytes, const auto& after) {
        history_.saved(read_.bytes(), bytes);
        read_ = after;
      });
    }
    history_.shown(*owed_, saved.bytes());
    owed_.reset();
    look_at_ = machine_.now() + random_.spread(5ms, 1s);
    if (saved.records() > 0 && random_.one_in(4)) read_something(saved);
  }

  void look() {
    if (machine_.now() < look_at_) return;
    owed_ = history_.owed();
    reader_.find_saved();
  }

  // The other ways to read must agree with whole records.
  void read_something(const store::Mark& saved) {
    if (random_.one_in(2)) {
      return reader_.read_heads({}, saved, [this](const auto& heads, const store::Mark& after) {
        const format::RecordHead& last = heads.back();
        const size_t manifest_at = after.bytes() - after.last_bytes() + sizeof last.header;
        require(history_.log().compare(manifest_at, last.manifest.size(), last.manifest) == 0,
                "a reader got a wrong manifest");
      });
    }
    const uint64_t offset = random_.below(saved.bytes());
    const std::string part =
        history_.log().substr(offset, random_.between(1, saved.bytes() - offset) % 2000 + 1);
    reader_.read_range(offset, part.size(), format::checksum(part), [part](const std::string& got) {
      require(got == part, "a reader got wrong bytes");
    });
  }

  Machine& machine_;
  Random random_;
  History& history_;
  store::LogReader reader_;
  std::optional<History::Owed> owed_;
  store::Mark read_;
  Time look_at_{};
};

class RivalWriter : public net::Node {
 public:
  RivalWriter(Machine& machine, const net::Cluster& cluster, History& history, const bool& active)
      : machine_(machine),
        random_(machine.random()),
        history_(history),
        active_(active),
        proposer_(machine, cluster.stores, history.run()) {}

  void on_message(const net::Address& from, net::Service, std::string_view bytes) override {
    const bool was_free = leads() && !proposer_.appending();
    proposer_.on_message(from, net::Service::kStore, bytes);
    notice_outcome();
    // So that a rival often finds it in the middle of a record.
    if (!was_free && leads() && !proposer_.appending() && !random_.one_in(3)) append();
  }

  void on_tick() override {
    if (!active_) return proposer_.resign();
    proposer_.on_tick();
    notice_outcome();
    if (machine_.now() < act_at_) return;
    act_at_ = machine_.now() + random_.spread(5ms, 400ms);
    if (!leads()) return proposer_.campaign();
    if (!proposer_.appending()) append();
    if (random_.one_in(10)) {
      proposer_.resign();
      notice_outcome();
    }
  }

 private:
  bool leads() const { return proposer_.role() == store::Proposer::Role::kLeading; }

  // Like a run's ledger, each manifest says where its record lies.
  void append() {
    const std::optional<format::RecordHead>& last = proposer_.last_saved();
    offset_ = last ? std::stoull(last->manifest) + last->header.record_bytes() : 0;
    const std::string manifest = fmt::format("{} {}", offset_, random_.next());
    const std::string body(random_.below(700), static_cast<char>(random_.next()));
    record_ = format::make_record(last ? std::optional(last->header) : std::nullopt, manifest, body,
                                  false);
    proposer_.append(manifest, body, false);
  }

  void notice_outcome() {
    if (record_.empty() || proposer_.appending()) return;
    if (leads()) history_.saved(offset_, record_);
    record_.clear();
  }

  Machine& machine_;
  Random random_;
  History& history_;
  const bool& active_;
  store::Proposer proposer_;
  Time act_at_{};
  uint64_t offset_ = 0;
  std::string record_;
};

class Asker : public net::Node {
 public:
  Asker(Machine& machine, const net::Cluster& cluster, tree::wire::Ask ask)
      : machine_(machine), cluster_(cluster), ask_(std::move(ask)) {}

  void on_message(const net::Address&, net::Service, std::string_view) override {}

  void on_tick() override {
    tree::wire::Message message;
    *message.mutable_ask() = ask_;
    for (const net::Address& aggregator : cluster_.aggregators) {
      tree::post(machine_, aggregator, cluster_.run, tree::Plan(cluster_.aggregators.size()),
                 message);
    }
  }

 private:
  Machine& machine_;
  const net::Cluster& cluster_;
  const tree::wire::Ask ask_;
};

}  // namespace

std::unique_ptr<net::Node> make_reader(Machine& machine, const net::Cluster& cluster,
                                       History& history) {
  return std::make_unique<Reader>(machine, cluster, history);
}

std::unique_ptr<net::Node> make_rival_writer(Machine& machine, const net::Cluster& cluster,
                                             History& history, const bool& active) {
  return std::make_unique<RivalWriter>(machine, cluster, history, active);
}

std::unique_ptr<net::Node> make_asker(Machine& machine, const net::Cluster& cluster,
                                      const tree::wire::Ask& ask) {
  return std::make_unique<Asker>(machine, cluster, ask);
}

}  // namespace laggard::sim
