// Any bytes into every role's on_message. One short run of the simulation is recorded at the start.
// Each input then picks a store, aggregator, agent, writer or reader, and says how to spoil, drop
// or repeat the messages that it got, so that they reach it in all its states. Spoilt messages may
// break promises, but must not crash or hang a node.
#include <google/protobuf/io/coded_stream.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "sim/deployment.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

class Input {
 public:
  explicit Input(std::string_view bytes) : rest_(bytes) {}

  bool empty() const { return rest_.empty(); }
  std::string_view bytes(size_t count) {
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }
  uint64_t number(size_t width = 1) {
    uint64_t value = 0;
    bytes(width).copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }

 private:
  std::string_view rest_;
};

std::string varint(uint64_t value) {
  uint8_t bytes[10];
  return {bytes, CodedOutputStream::WriteVarint64ToArray(value, bytes)};
}

// Follows a path of field places into a message of any type and changes what it finds there, so
// that the result still parses.
std::string spoil_field(std::string_view message, Input& input, int depth) {
  struct Field {
    size_t start, value, end;
    uint32_t tag;
  };
  std::vector<Field> fields;
  CodedInputStream stream(reinterpret_cast<const uint8_t*>(message.data()), message.size());
  for (size_t start = 0; const uint32_t tag = stream.ReadTag(); start = stream.CurrentPosition()) {
    size_t value = stream.CurrentPosition();
    uint64_t number = 0;
    if (!(tag % 8 == 1 ? stream.ReadLittleEndian64(&number) : stream.ReadVarint64(&number))) break;
    if (tag % 8 == 2) value = stream.CurrentPosition();
    if (tag % 8 > 2 || (tag % 8 == 2 && (number > message.size() || !stream.Skip(number)))) break;
    fields.push_back({start, value, static_cast<size_t>(stream.CurrentPosition()), tag});
  }
  std::string spoilt(message);
  const uint64_t choice = input.number();
  const auto any_number = [&] { return input.number(size_t{1} << input.number() % 4); };
  if (fields.empty() || depth == 0 || choice % 16 == 15) {
    const std::string_view bytes = input.bytes(input.number() % 9);
    return spoilt.replace(input.number(2) % (message.size() + 1), bytes.size(), bytes);
  }
  // Proto3 leaves out fields that are zero.
  if (choice % 16 == 14) return spoilt + varint((1 + choice / 16) * 8) + varint(any_number());

  const Field& field = fields[choice / 16 % fields.size()];
  std::string replacement = varint(field.tag);
  if (choice % 16 == 13) {
    replacement.clear();
  } else if (field.tag % 8 == 0) {
    replacement += varint(any_number());
  } else if (field.tag % 8 == 1) {
    const uint64_t value = any_number();
    replacement.append(reinterpret_cast<const char*>(&value), sizeof value);
  } else {
    const std::string inner =
        spoil_field(message.substr(field.value, field.end - field.value), input, depth - 1);
    replacement += varint(inner.size()) + inner;
  }
  return spoilt.replace(field.start, field.end - field.start, replacement);
}

std::string spoil(const std::string& message, Input& input) {
  switch (input.number() % 8) {
    case 0:
      return std::string(input.bytes(input.number()));
    case 1:
      return message + std::string(input.bytes(input.number()));
    default:
      return spoil_field(message, input, 6);
  }
}

Scenario small_scenario() {
  Scenario scenario;
  scenario.ranks = 5;
  scenario.hosts = 2;
  scenario.aggregators = 2;
  scenario.ring_rows = 16;
  scenario.steps = 4;
  scenario.has_counts = true;
  scenario.step_time = 50ms;
  scenario.settings.tile_ranks = 2;
  scenario.settings.fan_in = 2;
  scenario.settings.block_steps = 2;
  scenario.tick = 50ms;
  scenario.piece_bytes = 300;
  return scenario;
}

// The same machines do the same in each of these, as long as they get the same messages.
struct Stage {
  Stage() {
    deployment.wounded = 2;
    deployment.application.on_release = [](uint64_t) {};
    world.on_send = nullptr;
  }

  void lose_a_disk_later() {
    world.after(550ms, [this] {
      deployment.stores[2]->crash(1ms);
      deployment.stores[2]->disk->restore({});
    });
  }

  World world{1, false};
  const Scenario scenario = small_scenario();
  Deployment deployment{world, scenario};
};

// What each machine was sent.
std::vector<std::vector<Delivery>> record() {
  spdlog::set_level(spdlog::level::off);
  Stage stage;
  std::vector<std::vector<Delivery>> transcripts(stage.world.machines().size());
  stage.world.on_delivery = [&](const Delivery& delivery) {
    transcripts[delivery.machine].push_back(delivery);
  };
  stage.lose_a_disk_later();
  stage.world.run_until(10s, [&] { return stage.deployment.run_history.ended(); });
  return transcripts;
}

void replay(const std::vector<Delivery>& transcript, World& world, Input& input) {
  constexpr uint64_t kMessagesAfterLastChange = 12;
  uint64_t unchanged = input.number(2) % transcript.size();
  for (const Delivery& recorded : transcript) {
    world.run_until(recorded.at);
    Delivery delivery = recorded;
    if (unchanged-- == 0) {
      if (input.empty()) break;
      const uint64_t how = input.number() % 8;
      if (how == 0) delivery = transcript[input.number(2) % transcript.size()];
      if (how != 0)
        delivery.message = std::make_shared<std::string>(spoil(*recorded.message, input));
      if (how == 1) world.deliver(recorded);
      if (how == 2) world.deliver(std::exchange(delivery, recorded));
      unchanged = input.empty() ? kMessagesAfterLastChange : input.number() % 16;
    }
    world.deliver(delivery);
  }
  world.run_until(world.now() + 100ms);
}

void run(Input input) {
  static const std::vector<std::vector<Delivery>> transcripts = record();
  const size_t target = input.number() % transcripts.size();
  Stage stage;
  for (Machine& machine : stage.world.machines()) {
    if (machine.id() != target) machine.crash(1h);
  }
  if (target == 2) stage.lose_a_disk_later();
  for (History* history : {&stage.deployment.run_history, &stage.deployment.rival_history}) {
    *history = History(history->run(), [] { return std::vector<const MemoryDisk*>(3); });
  }
  try {
    replay(transcripts[target], stage.world, input);
  } catch (const Violation&) {
    // A peer that knows the secret and lies is beyond what the protocols promise.
  }
}

}  // namespace
}  // namespace laggard::sim

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  laggard::sim::run(laggard::sim::Input({reinterpret_cast<const char*>(data), size}));
  return 0;
}
