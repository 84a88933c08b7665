// Keeps the most recently used values, up to a total size. Callable from several threads at once.
#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <utility>

namespace laggard::view {

// A value has a method bytes(). One that is dropped lives on while a caller holds it.
template <typename Key, typename Value>
class Cache {
 public:
  using Shared = std::shared_ptr<const Value>;

  explicit Cache(size_t most_bytes) : most_bytes_(most_bytes) {}

  void set_limit(size_t most_bytes) {
    const std::scoped_lock lock(mutex_);
    most_bytes_ = most_bytes;
    drop_the_oldest();
  }

  // Null if absent.
  Shared find(const Key& key) {
    const std::scoped_lock lock(mutex_);
    const auto found = places_.find(key);
    if (found == places_.end()) return nullptr;
    by_use_.splice(by_use_.begin(), by_use_, found->second);
    return found->second->second;
  }

  // Replaces any value with that key.
  Shared insert(const Key& key, Value value) {
    Shared shared = std::make_shared<const Value>(std::move(value));
    const std::scoped_lock lock(mutex_);
    if (const auto old = places_.find(key); old != places_.end()) drop(old->second);
    by_use_.emplace_front(key, shared);
    places_.emplace(key, by_use_.begin());
    bytes_ += kEntryBytes + shared->bytes();
    drop_the_oldest();
    return shared;
  }

 private:
  using List = std::list<std::pair<Key, Shared>>;

  static constexpr size_t kEntryBytes = 256;  // Its nodes, and what the allocator adds.

  void drop(typename List::iterator place) {
    bytes_ -= kEntryBytes + place->second->bytes();
    places_.erase(place->first);
    by_use_.erase(place);
  }

  void drop_the_oldest() {
    while (bytes_ > most_bytes_) drop(std::prev(by_use_.end()));
  }

  std::mutex mutex_;
  size_t most_bytes_;
  size_t bytes_ = 0;
  List by_use_;  // Most recent first.
  std::map<Key, typename List::iterator> places_;
};

}  // namespace laggard::view
