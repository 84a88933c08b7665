// Salvages a run from a spoilt segment. Each input picks the rows that some release kept, and says
// how to spoil their head or pieces. All checksums are then put right, as a faulty writer would.
#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>

#include "fuzz/input.h"
#include "fuzz/kept_samples.h"
#include "salvage/old/converter.h"
#include "segment/layout.h"

namespace laggard::segment {
namespace {

struct Sample {
  std::string log;
  stored::Head head;
  std::vector<std::vector<std::string>> pieces;  // Of each process.
};

Sample take_apart(const std::filesystem::path& host, const std::string& bytes) {
  const Segment::Shared segment = Segment::of_bytes(std::make_shared<std::string>(bytes));
  Sample sample{fuzz::log_beside(host), segment->head(), {}};
  for (int process = 0; process < sample.head.processes_size(); ++process) {
    const std::string all = segment->read_pieces(process, 0, UINT32_MAX);
    std::vector<std::string>& pieces = sample.pieces.emplace_back();
    for (fuzz::Input rest(all); !rest.empty();) {
      rest.bytes(sizeof PieceFrame::checksum);
      pieces.emplace_back(rest.bytes(rest.number(sizeof PieceFrame::bytes)));
    }
  }
  return sample;
}

std::vector<Sample> read_samples() {
  spdlog::set_level(spdlog::level::off);
  google::protobuf::SetLogHandler(nullptr);
  std::vector<Sample> samples;
  for (const auto& file : fuzz::kept_hosts(std::filesystem::file_type::regular))
    samples.push_back(take_apart(file, paths::read_note(file)));
  for (const auto& folder : fuzz::kept_hosts(std::filesystem::file_type::directory)) {
    salvage::old::convert({&folder, 1}, [&](const auto&, const std::string& bytes, const auto&) {
      samples.push_back(take_apart(folder, bytes));
    });
  }
  return samples;
}

std::string bytes_of(const auto& frame) {
  return {reinterpret_cast<const char*>(&frame), sizeof frame};
}

std::string put_together(Sample sample) {
  std::string body;
  sample.pieces.resize(sample.head.processes_size());
  for (int process = 0; process < sample.head.processes_size(); ++process) {
    std::string own;
    for (const std::string& piece : sample.pieces[process]) {
      const auto size = static_cast<uint32_t>(piece.size());
      own += bytes_of(PieceFrame{checksum_of_piece(piece, own.size()), size}) + piece;
    }
    sample.head.mutable_processes(process)->set_piece_bytes(own.size());
    sample.head.mutable_processes(process)->set_piece_checksum(format::checksum(own));
    body += own;
  }
  const std::string head = sample.head.SerializeAsString();
  Frame frame{{}, kVersion, head.size(), format::checksum(head)};
  kMagic.copy(frame.magic, sizeof frame.magic);
  return bytes_of(frame) + head + body + head + bytes_of(frame);
}

void run(fuzz::Input input) {
  static const std::vector<Sample> samples = read_samples();
  Sample sample = samples[input.number() % samples.size()];
  while (!input.empty()) {
    const uint64_t choice = input.number();
    std::vector<std::string>& pieces = sample.pieces[choice / 2 % sample.pieces.size()];
    if (choice % 2 == 0 || pieces.empty()) {
      sample.head.ParseFromString(spoil(sample.head.SerializeAsString(), input));
    } else {
      std::string& piece = pieces[input.number(2) % pieces.size()];
      piece = spoil(piece, input);
    }
  }
  fuzz::salvage_or_refuse(sample.log, put_together(sample));
}

}  // namespace
}  // namespace laggard::segment

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  laggard::segment::run(laggard::fuzz::Input({reinterpret_cast<const char*>(data), size}));
  return 0;
}
