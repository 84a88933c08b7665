#include "file_requests.h"

#include <iterator>
#include <utility>

#include "address.h"
#include "hash.h"

namespace laggard::mpi {

uint32_t Requests::operator[](int place) const {
  return *pointer_at<const uint32_t>(first + static_cast<uintptr_t>(place) * bytes_each);
}

FileRequests::Slot* FileRequests::find(uint32_t handle, uint32_t wanted) {
  constexpr uint32_t kLongestSearch = 16;
  for (uint32_t step = 0; step < kLongestSearch; ++step) {
    Slot& slot = slots_[(hash(handle, kSlotBits) + step) % std::size(slots_)];
    if (slot.handle == wanted) return &slot;
  }
  return nullptr;
}

// One that finds no room is waited for like a message.
void FileRequests::add(uint32_t handle) {
  if (handle == 0 || handle == null_ || find(handle, handle) != nullptr) return;
  if (Slot* slot = find(handle, 0)) {
    slot->handle = handle;
    ++of_hash_[hash(handle, kSlotBits)];
    ++used_;
  }
}

FileRequests::Share FileRequests::find_among(const Requests& requests) {
  bool has_others = false;
  for (; in_call_ != nullptr; in_call_ = in_call_->next_in_call) in_call_->place = -1;
  for (int place = 0; place < requests.count; ++place) {
    const uint32_t handle = requests[place];
    Slot* slot =
        handle != 0 && of_hash_[hash(handle, kSlotBits)] != 0 ? find(handle, handle) : nullptr;
    has_others |= slot == nullptr && handle != null_ && handle != 0;
    if (slot == nullptr || slot->place >= 0) continue;  // A program may give one request twice.
    *slot = {handle, place, in_call_};
    in_call_ = slot;
  }
  return in_call_ == nullptr ? Share::kNone : has_others ? Share::kSome : Share::kAll;
}

void FileRequests::forget_completed(const Requests& requests) {
  for (; in_call_ != nullptr; in_call_ = in_call_->next_in_call) {
    const uint32_t handle = requests[std::exchange(in_call_->place, -1)];
    if (handle == in_call_->handle) continue;
    if (handle != 0) null_ = handle;
    --of_hash_[hash(std::exchange(in_call_->handle, 0), kSlotBits)];
    --used_;
  }
}

}  // namespace laggard::mpi
