// Compares the lock table with a naive model that scans lists and spells out every conflict rule.

#include <algorithm>
#include <span>

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "locking/lock_table.h"

namespace godwit::locking {
namespace {

// [requested][held], in the order shared, exclusive, read, write, locked write, resize. 'y'
// conflicts; 'o' conflicts between different owners.
constexpr const char* kConflicts[] = {"-o-y--", "yyoo--", "-o----", "yo-y-y", "-----y", "---yyy"};

bool HasConflict(const RangeRequest& requested, const RangeRequest& held) {
  for (const auto [left, requested_mode] : requested.locks) {
    for (const auto [right, held_mode] : held.locks) {
      const char rule = kConflicts[ToInteger(requested_mode)][ToInteger(held_mode)];
      if (left.offset < RangeEnd{right.offset} + right.length &&
          right.offset < RangeEnd{left.offset} + left.length &&
          (rule == 'y' || (rule == 'o' && requested.owner != held.owner))) {
        return true;
      }
    }
  }
  return false;
}

bool HasSymmetricConflict(const RangeRequest& left, const RangeRequest& right) {
  return HasConflict(left, right) || HasConflict(right, left);
}

struct Model {
  enum class State : std::uint8_t { kUnblocked, kBlocked, kDeadlocked };

  // Returns true if the session of `request` has blocked `waiter` since before `version`.
  bool IsBlockedBySession(const RangeRequest& waiter, const RangeRequest& request,
                          Version version) const {
    return std::ranges::any_of(granted, [&](const RangeRequest& own) {
      return own.session == request.session && own.version < version && HasConflict(waiter, own);
    });
  }

  bool IsDowngrade(const RangeRequest& request) const {
    return std::ranges::all_of(request.locks, [&](RangeLock lock) {
      return std::ranges::any_of(granted, [&](const RangeRequest& own) {
        const auto [range, mode] = own.locks[0];
        return own.owner == request.owner && own.version < request.version &&
               mode == RangeMode::kExclusive && range.Contains(lock.range) &&
               HasOverlap(range, lock.range);
      });
    });
  }

  State GetState(std::size_t index) const {
    const RangeRequest& request = queue[index];
    for (const RangeRequest& held : granted) {
      if (!held.IsReservation() && HasConflict(request, held)) return State::kBlocked;
    }
    if (request.IsReservation() || IsDowngrade(request)) return State::kUnblocked;
    State state = State::kUnblocked;
    for (const RangeRequest& earlier : std::span(queue).first(index)) {
      if (!earlier.is_blocking || !HasSymmetricConflict(request, earlier) ||
          IsBlockedBySession(earlier, request, earlier.version)) {
        continue;
      }
      if (!IsBlockedBySession(earlier, request, request.version)) return State::kBlocked;
      state = State::kDeadlocked;
    }
    return state;
  }

  bool IsDelayed(std::size_t index) const {
    for (std::size_t earlier = 0; earlier < index; ++earlier) {
      if (HasSymmetricConflict(queue[index], queue[earlier]) &&
          GetState(earlier) == State::kUnblocked) {
        return true;
      }
    }
    return std::ranges::any_of(
        granted, [&](const RangeRequest& held) { return HasConflict(queue[index], held); });
  }

  // Starts again after each change, until nothing changes.
  std::vector<Resolution> Resolve(Version version) {
    std::vector<Resolution> resolutions;
    for (std::size_t index = 0; index < queue.size();) {
      const State state = GetState(index);
      if ((state == State::kBlocked && queue[index].is_blocking) ||
          (state == State::kUnblocked && IsDelayed(index))) {
        ++index;
        continue;
      }
      resolutions.push_back({queue[index].id, state == State::kUnblocked});
      for (std::size_t range = 0;
           resolutions.back().is_granted && range < queue[index].locks.size(); ++range) {
        const RangeEntry entry = queue[index].GetEntry(range);
        granted.push_back({entry.id, entry.owner, {entry.lock}, false, entry.session, version});
      }
      queue.erase(queue.begin() + std::exchange(index, 0));
    }
    return resolutions;
  }

  std::vector<RangeRequest> granted;  // Each has one range, and the version of its grant.
  std::vector<RangeRequest> queue;
};

std::uint64_t DrawBelow(std::uint64_t limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::uint64_t>(0, limit));
}

class Comparison {
 public:
  void Run(bool has_timeouts) {
    for (std::uint64_t count = DrawBelow(400); count > 0; --count) {
      version_.sequence_number = SequenceNumber{ToInteger(version_.sequence_number) + 1};
      if (has_timeouts && !model_.queue.empty() && DrawBelow(8) == 0) {
        ExpireWaiter();
      } else if (table_.GetSize() == 0 || DrawBelow(5) < 3) {
        AcquireRanges();
      } else {
        ReleaseRange();
      }
      if (count % 25 != 0) continue;
      table_.ImportContents(std::exchange(table_, {}).ExportContents());
      CheckStep({});
    }
  }

 private:
  RangeLock DrawLock(RangeMode mode) const {
    return {{base_offset_ + DrawBelow(offset_count_), DrawBelow(8)}, mode};
  }

  void AcquireRanges() {
    const auto mode = static_cast<RangeMode>(DrawBelow(mode_count_));
    const std::uint64_t owner = 1 + DrawBelow(6);
    RangeRequest request{.id = EntryId{next_id_},
                         .owner = EntryId{owner},
                         .locks = {DrawLock(mode)},
                         .is_blocking = !IsReservation(mode) && DrawBelow(2) == 0,
                         .session = SessionId{IsReservation(mode) ? 0 : 1 + owner / 2},
                         .version = version_};
    while (mode == RangeMode::kShared && !request.is_blocking && DrawBelow(2) == 0) {
      request.locks.push_back(DrawLock(mode));
    }
    next_id_ += request.locks.size();
    model_.queue.push_back(request);
    const RangeOutcome outcome = table_.GetRanges().Acquire(request);
    if (outcome == RangeOutcome::kWaiting) return CheckStep({});
    CheckStep({{request.id, outcome == RangeOutcome::kGranted}});
  }

  void ReleaseRange() {
    const std::size_t index = DrawBelow(table_.GetSize());
    auto& list = index < model_.granted.size() ? model_.granted : model_.queue;
    const auto request =
        list.begin() + (&list == &model_.granted ? index : index - model_.granted.size());
    table_.GetRanges().Release(request->GetEntry(0));
    list.erase(request);
    CheckStep({});
  }

  void ExpireWaiter() {
    RangeRequest& waiter = model_.queue[DrawBelow(model_.queue.size())];
    waiter.is_blocking = false;
    table_.GetRanges().Expire(waiter.id);
    CheckStep({});
  }

  void CheckStep(std::vector<Resolution> actual) {
    while (table_.HasWork()) table_.GetRanges().ContinueWork(/*step_count=*/2, version_, actual);
    RC_ASSERT(actual == model_.Resolve(version_));
    RC_ASSERT(table_.GetRanges().GetWaiters() == model_.queue);
    RC_ASSERT(table_.GetSize() == model_.granted.size() + model_.queue.size());
  }

  const std::uint64_t offset_count_ = 1 + DrawBelow(DrawBelow(2) == 0 ? 20 : 100);
  const std::uint64_t base_offset_ = DrawBelow(2) == 0 ? 0 : UINT64_MAX - offset_count_ - 5;
  const std::uint64_t mode_count_ = DrawBelow(3) == 0 ? 2 : kRangeModes.size();
  LockTable table_;
  Model model_;
  Version version_;
  std::uint64_t next_id_ = 1;
};

// A failure prints the RC_PARAMS value that reproduces it.
TEST(RangeModelTest, MatchesNaiveModel) {
  setenv("RC_PARAMS", "seed=1 max_success=1000", /*replace=*/0);
  EXPECT_TRUE(rc::check([] { Comparison().Run(/*has_timeouts=*/false); }));
  EXPECT_TRUE(rc::check([] { Comparison().Run(/*has_timeouts=*/true); }));
}

}  // namespace
}  // namespace godwit::locking
