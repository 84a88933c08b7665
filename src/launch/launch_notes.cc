#include "launch/launch_notes.h"

#include <fcntl.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstring>
#include <map>

#include "launch/process/console.h"
#include "model/error.h"

namespace laggard::launch {

struct LaunchNotes::Contents {
  std::map<uint32_t, wire::LaunchNote> latest;  // By launch. Number 0 says that all is done.
  wire::Job job;
  int64_t whole_bytes = 0;
};

LaunchNotes::LaunchNotes(const std::filesystem::path& file)
    : file_(open(file.c_str(), O_RDWR | O_APPEND | O_CLOEXEC)) {
  if (!file_.is_open()) throw Error("cannot open the tracer's notes: {}", std::strerror(errno));
}

LaunchNotes::Contents LaunchNotes::read() const {
  lseek(file_.get(), 0, SEEK_SET);
  google::protobuf::io::FileInputStream file(file_.get());
  google::protobuf::io::CodedInputStream stream(&file);
  Contents contents;
  std::string bytes;
  wire::LaunchNote note;
  for (int size = 0; stream.ReadVarintSizeAsInt(&size) && stream.ReadString(&bytes, size);) {
    if (note.ParseFromString(bytes))
      note.has_job() ? void(contents.job = note.job())
                     : void(contents.latest[note.number()] = note);
    contents.whole_bytes = stream.CurrentPosition();
  }
  return contents;
}

std::vector<wire::LaunchNote> LaunchNotes::latest() const {
  std::vector<wire::LaunchNote> notes;
  for (auto& [number, note] : read().latest) {
    if (number != 0) notes.push_back(std::move(note));
  }
  return notes;
}

wire::Job LaunchNotes::job() const { return read().job; }

bool LaunchNotes::take_over() {
  while (flock(file_.get(), LOCK_EX) != 0 && errno == EINTR) continue;
  drop_torn_note();
  return !read().latest.contains(0);
}

void LaunchNotes::add(const wire::LaunchNote& note) {
  google::protobuf::io::FileOutputStream file(file_.get());
  google::protobuf::io::CodedOutputStream(&file).WriteVarint32(note.ByteSizeLong());
  if (note.SerializeToZeroCopyStream(&file) && file.Flush()) return;
  say("cannot keep notes on the launches ({}), so some may go untraced if the coordinator dies",
      std::strerror(file.GetErrno()));
  drop_torn_note();
}

// It would hide all later ones.
void LaunchNotes::drop_torn_note() {
  if (ftruncate(file_.get(), read().whole_bytes) != 0)
    throw Error("cannot mend the tracer's notes: {}", std::strerror(errno));
}

}  // namespace laggard::launch
