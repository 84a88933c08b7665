// Makes vectors from ranges, in place of std::views, which the linter's compiler lacks. Pure
// functions.
#pragma once

#include <boost/range/irange.hpp>

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

namespace laggard {

inline auto indexes(size_t first, size_t end) { return boost::irange(std::min(first, end), end); }
inline auto indexes(size_t count) { return indexes(0, count); }

template <typename Items, typename Make>
auto mapped(const Items& items, Make make) {
  std::vector<std::decay_t<decltype(std::invoke(make, *items.begin()))>> made(items.size());
  std::transform(items.begin(), items.end(), made.begin(), std::ref(make));
  return made;
}

template <typename Items, typename Wanted>
auto filtered(const Items& items, Wanted wanted) {
  std::vector<std::decay_t<decltype(*items.begin())>> kept;
  std::copy_if(items.begin(), items.end(), std::back_inserter(kept), std::ref(wanted));
  return kept;
}

// The items must outlive it.
auto first_of(const auto& items, size_t most) {
  return std::span(items.begin(), std::min(items.size(), most));
}

template <typename Items, typename Figure>
auto sum_of(const Items& items, Figure figure) {
  std::decay_t<decltype(std::invoke(figure, *items.begin()))> all{};
  for (const auto& item : items) all += std::invoke(figure, item);
  return all;
}

template <typename Item, typename Items>
void append(std::vector<Item>& to, const Items& more) {
  to.insert(to.end(), more.begin(), more.end());
}

template <typename Item>
std::vector<Item> flattened(const std::vector<std::vector<Item>>& lists) {
  std::vector<Item> all;
  all.reserve(sum_of(lists, [](const auto& list) { return list.size(); }));
  for (const std::vector<Item>& list : lists) append(all, list);
  return all;
}

}  // namespace laggard
