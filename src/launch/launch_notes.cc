#include "launch/launch_notes.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>

namespace laggard::launch {

// Each coordinator has its own, since one may have died in the middle of a note.
std::filesystem::path LaunchNotes::new_file() {
  latest();
  return file_.emplace().path();
}

std::vector<wire::LaunchNote> LaunchNotes::latest() {
  const std::string bytes = file_ ? file_->read_from(0) : "";
  google::protobuf::io::CodedInputStream stream(reinterpret_cast<const uint8_t*>(bytes.data()),
                                                static_cast<int>(bytes.size()));
  std::string one;
  wire::LaunchNote parsed;
  for (int size = 0; stream.ReadVarintSizeAsInt(&size) && stream.ReadString(&one, size);) {
    if (parsed.ParseFromString(one)) latest_[parsed.number()] = parsed;
  }
  std::vector<wire::LaunchNote> notes;
  notes.reserve(latest_.size());
  for (const auto& [number, note] : latest_) notes.push_back(note);
  return notes;
}

void LaunchNotes::add(int descriptor, const wire::LaunchNote& note) {
  google::protobuf::io::FileOutputStream file(descriptor);
  google::protobuf::io::CodedOutputStream stream(&file);
  stream.WriteVarint32(note.ByteSizeLong());
  note.SerializeToCodedStream(&stream);
}

}  // namespace laggard::launch
