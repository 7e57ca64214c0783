#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/task.h"
#include "effects/wait_queue.h"

namespace godwit {

// Lets concurrent requests share a call that reads current state, as a group commit shares a sync.
// A request gets only the result of a call that has started after its arrival.
template <typename Key, typename Value>
class CallGroups {
 public:
  // With one, a second request would wait for up to two calls.
  static constexpr int kMaxRunningCount = 2;

  explicit CallGroups(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns the result of `call()`, a Task<Value>, or that of another request with an equal `key`.
  template <typename Call>
  Task<Value> Run(Key key, Call call) {
    const auto position = states_.try_emplace(std::move(key)).first;
    State& state = position->second;
    std::shared_ptr<Group> group = state.next_group;
    if (group) {
      co_await group->completion.Wait();
      co_return *group->result;
    }
    if (state.running_count == kMaxRunningCount) {
      group = state.next_group = std::make_shared<Group>(scheduler_);
      co_await group->start.Wait();
      state.next_group = nullptr;
    }
    ++state.running_count;
    Value result = co_await call();
    --state.running_count;
    if (state.next_group) {
      state.next_group->start.NotifyAll();
    } else if (state.running_count == 0) {
      states_.erase(position);
    }
    if (group) {
      group->result = result;
      group->completion.NotifyAll();
    }
    co_return result;
  }

 private:
  // The requests that wait for one call. The first of them makes it.
  struct Group {
    explicit Group(Scheduler& scheduler) : start(scheduler), completion(scheduler) {}

    WaitQueue start;
    WaitQueue completion;
    std::optional<Value> result;
  };

  struct State {
    int running_count = 0;
    std::shared_ptr<Group> next_group;
  };

  Scheduler& scheduler_;
  std::map<Key, State> states_;
};

}  // namespace godwit
