#pragma once

#include <cstddef>
#include <utility>

#include <boost/intrusive/list.hpp>

#include "base/time.h"

namespace godwit {

// The base class of an item of a SegmentedLru.
class SegmentedLruHook : public boost::intrusive::list_base_hook<
                             boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  SegmentedLruHook() = default;
  SegmentedLruHook(const SegmentedLruHook&) = delete;
  SegmentedLruHook& operator=(const SegmentedLruHook&) = delete;
  ~SegmentedLruHook() { LeaveLru(); }

  Time GetUseTime() const { return use_time_; }
  // The item's next use counts as its first.
  void LeaveLru() {
    unlink();
    if (protected_total_ != nullptr) *std::exchange(protected_total_, nullptr) -= weight_;
  }

 private:
  template <typename Item>
  friend class SegmentedLru;

  Time first_use_time_;
  Time use_time_;
  std::size_t weight_ = 0;
  std::size_t* protected_total_ = nullptr;  // Null unless it is protected.
};

// The eviction order of a cache that resists scans. A scan uses each item in one burst. So an item
// is *protected* once it is used again kBurstDuration after its first use, and the others are
// evicted first. See journal/request-scheduling.md.
template <typename Item>
class SegmentedLru {
 public:
  static constexpr Duration kBurstDuration = 1s;

  SegmentedLru() = default;
  SegmentedLru(const SegmentedLru&) = delete;
  SegmentedLru& operator=(const SegmentedLru&) = delete;
  ~SegmentedLru() {
    while (!protected_items_.empty()) protected_items_.front().LeaveLru();
  }

  // `weight` has the unit of the cache's capacity.
  void MarkUsed(Item& item, Time now, std::size_t weight = 1) {
    SegmentedLruHook& hook = item;
    if (!hook.is_linked()) hook.first_use_time_ = now;
    hook.LeaveLru();
    hook.use_time_ = now;
    hook.weight_ = weight;
    if (now - hook.first_use_time_ < kBurstDuration) return new_items_.push_back(item);
    protected_items_.push_back(item);
    hook.protected_total_ = &protected_weight_;
    protected_weight_ += weight;
  }

  bool IsEmpty() const { return new_items_.empty() && protected_items_.empty(); }

  // New items can always use a quarter of `capacity`. Requires: !IsEmpty().
  Item& SelectVictim(std::size_t capacity) {
    const bool is_protected = new_items_.empty() || protected_weight_ > capacity * 3 / 4;
    return (is_protected ? protected_items_ : new_items_).front();
  }

  // Returns an item whose last use was at or before `time`, or null.
  Item* FindIdleItem(Time time) {
    for (List* items : {&new_items_, &protected_items_}) {
      if (!items->empty() && items->front().GetUseTime() <= time) return &items->front();
    }
    return nullptr;
  }

  // `visit` may destroy its argument.
  template <typename Visitor>
  void VisitItems(Visitor visit) {
    for (List* items : {&new_items_, &protected_items_}) {
      for (auto next = items->begin(); next != items->end();) visit(*next++);
    }
  }

 private:
  using List = boost::intrusive::list<Item, boost::intrusive::constant_time_size<false>>;

  // The least recently used first.
  List new_items_;
  List protected_items_;
  std::size_t protected_weight_ = 0;
};

}  // namespace godwit
