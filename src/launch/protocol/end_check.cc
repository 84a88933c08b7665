#include "launch/protocol/end_check.h"

#include "format/trace.pb.h"
#include "store/fetcher.h"

namespace laggard::launch {

void EndCheck::ask(const net::Address& store, const store::Mark& end) {
  const auto read_head = [&](uint64_t id, uint64_t offset) {
    store::Message message;
    *message.mutable_read() =
        store::read_request(launch_.run(), store::Read::HEADS, offset, offset + 1);
    message.mutable_read()->set_id(id);
    store::send(io_, store, message);
  };
  if (!is_of_this_run_) read_head(first_id_, 0);
  if (!is_by_root_) read_head(first_id_ + 1, end.bytes() - end.last_bytes());
}

void EndCheck::take(const store::Data& data) {
  std::string_view bytes = data.data();
  const std::optional<format::RecordHead> head = store::take_head(bytes);
  format::Manifest manifest;
  if (!head || !manifest.ParseFromString(head->manifest)) return;
  if (data.id() == first_id_ && manifest.has_header()) {
    is_of_this_run_ =
        launch_.identity().empty() || manifest.header().identity() == launch_.identity();
  } else if (data.id() == first_id_ + 1 && manifest.has_end()) {
    is_by_root_ = manifest.end().how() != format::End::CLOSED;
  }
}

}  // namespace laggard::launch
