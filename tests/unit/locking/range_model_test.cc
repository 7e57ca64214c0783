// Compares the lock table with a naive model that scans lists and spells out every conflict rule.

#include <algorithm>
#include <span>

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "locking/lock_table.h"

namespace godwit::locking {
namespace {

// [requested][held], in the order shared, exclusive, read, write. 'y' conflicts; 'o' conflicts
// between different owners.
constexpr const char* kConflicts[] = {"-o-y", "yyoo", "-o--", "yo--"};

bool HasConflict(const RangeRequest& requested, const RangeRequest& held) {
  const auto [left, requested_mode] = requested.locks[0];
  const auto [right, held_mode] = held.locks[0];
  const char rule = kConflicts[ToInteger(requested_mode)][ToInteger(held_mode)];
  return left.offset < RangeEnd{right.offset} + right.length &&
         right.offset < RangeEnd{left.offset} + left.length &&
         (rule == 'y' || (rule == 'o' && requested.owner != held.owner));
}

struct Model {
  bool IsBlocked(std::size_t index) const {
    const RangeRequest& request = queue[index];
    const auto is_lock_conflict = [&](const RangeRequest& other) {
      return !other.IsReservation() && HasConflict(request, other);
    };
    if (std::ranges::any_of(granted, is_lock_conflict)) return true;
    return !request.IsReservation() &&
           std::ranges::any_of(std::span(queue).first(index), [&](const RangeRequest& earlier) {
             return earlier.is_blocking &&
                    (HasConflict(request, earlier) || HasConflict(earlier, request)) &&
                    std::ranges::none_of(granted, [&](const RangeRequest& own) {
                      return own.owner == request.owner && !own.IsReservation() &&
                             HasConflict(earlier, own);
                    });
           });
  }

  bool IsDelayed(std::size_t index) const {
    for (std::size_t earlier = 0; earlier < index; ++earlier) {
      const bool has_conflict =
          HasConflict(queue[index], queue[earlier]) || HasConflict(queue[earlier], queue[index]);
      if (has_conflict && !IsBlocked(earlier)) return true;
    }
    return std::ranges::any_of(
        granted, [&](const RangeRequest& held) { return HasConflict(queue[index], held); });
  }

  // Starts again after each change, until nothing changes.
  std::vector<Resolution> Resolve() {
    std::vector<Resolution> resolutions;
    for (std::size_t index = 0; index < queue.size();) {
      const bool is_blocked = IsBlocked(index);
      if (is_blocked ? queue[index].is_blocking : IsDelayed(index)) {
        ++index;
        continue;
      }
      resolutions.push_back({queue[index].id, !is_blocked});
      if (!is_blocked) granted.push_back(queue[index]);
      queue.erase(queue.begin() + std::exchange(index, 0));
    }
    return resolutions;
  }

  std::vector<RangeRequest> granted;
  std::vector<RangeRequest> queue;
};

std::uint64_t DrawBelow(std::uint64_t limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::uint64_t>(0, limit));
}

void CheckStep(const std::vector<Resolution>& actual, LockTable& table, Model& model) {
  RC_ASSERT(actual == model.Resolve());
  RC_ASSERT(table.GetRanges().GetWaiters() == model.queue);
  RC_ASSERT(table.GetSize() == model.granted.size() + model.queue.size());
}

// Aborts if a waiter has no wait reason.
void MigrateTable(LockTable& table) {
  table.ImportContents(std::exchange(table, {}).ExportContents());
}

void ExpireWaiter(LockTable& table, Model& model) {
  RangeRequest& waiter = model.queue[DrawBelow(model.queue.size())];
  waiter.is_blocking = false;
  std::vector<Resolution> actual;
  table.GetRanges().Expire(waiter.id, actual);
  CheckStep(actual, table, model);
  if (DrawBelow(2) == 0) MigrateTable(table);
}

void CompareWithModel(bool has_timeouts) {
  const std::uint64_t offset_count = 1 + DrawBelow(100);
  const std::uint64_t base_offset = DrawBelow(2) == 0 ? 0 : UINT64_MAX - offset_count - 5;
  LockTable table;
  Model model;
  std::vector<RangeRequest> requests;
  for (std::uint64_t id = DrawBelow(400); id > 0; --id) {
    std::vector<Resolution> actual;
    if (requests.empty() || DrawBelow(5) < 3) {
      const RangeLock lock{{base_offset + DrawBelow(offset_count), DrawBelow(8)},
                           static_cast<RangeMode>(DrawBelow(4))};
      const RangeRequest request{EntryId{id},
                                 EntryId{DrawBelow(4)},
                                 {lock},
                                 !IsReservation(lock.mode) && DrawBelow(2) == 0};
      requests.push_back(request);
      model.queue.push_back(request);
      const RangeOutcome outcome = table.GetRanges().Acquire(request);
      if (outcome != RangeOutcome::kWaiting)
        actual.push_back({request.id, outcome == RangeOutcome::kGranted});
    } else {
      const RangeRequest request = requests[DrawBelow(requests.size())];
      for (auto* list : {&requests, &model.granted, &model.queue}) {
        std::erase_if(*list, [&](const RangeRequest& other) { return other.id == request.id; });
      }
      table.GetRanges().Release(request.GetEntry(0), actual);
    }
    CheckStep(actual, table, model);
    if (id % 50 == 0) MigrateTable(table);
    if (has_timeouts && !model.queue.empty() && DrawBelow(8) == 0) ExpireWaiter(table, model);
  }
}

// A failure prints the RC_PARAMS value that reproduces it.
TEST(RangeModelTest, MatchesNaiveModel) {
  setenv("RC_PARAMS", "seed=1 max_success=1000", /*replace=*/0);
  EXPECT_TRUE(rc::check([] { CompareWithModel(/*has_timeouts=*/false); }));
  EXPECT_TRUE(rc::check([] { CompareWithModel(/*has_timeouts=*/true); }));
}

}  // namespace
}  // namespace godwit::locking
