#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include <boost/intrusive/list.hpp>

namespace godwit {

struct Interruption;

namespace internal {

template <typename Value>
struct TaskResult {
  void return_value(Value value) { result.emplace(std::move(value)); }
  Value TakeResult() { return std::move(*result); }

  std::optional<Value> result;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void TakeResult() {}
};

struct InterruptionAwaiter : std::suspend_always {
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> task) {
    interruption = task.promise().interruption.value_or(nullptr);
    return false;
  }
  Interruption* await_resume() const { return interruption; }

  Interruption* interruption = nullptr;
};

}  // namespace internal

// `co_await GetInterruption()` returns that of the calling task, or null. It does not suspend.
inline internal::InterruptionAwaiter GetInterruption() { return {}; }

// A coroutine that starts when it is awaited and runs on its caller's event loop.
//
// A task is never cancelled: it runs to completion, unless its TaskScope is destroyed. Reference
// and view parameters must outlive it, which `co_await Call(arguments)` guarantees and
// TaskScope::Spawn does not. An exception that leaves a task terminates the process.
template <typename Value = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::TaskResult<Value> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> task) noexcept {
        return task.promise().caller;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller;
    std::optional<Interruption*> interruption;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // Replaces the interruption that this task would inherit from the one that awaits it. With null,
  // it cannot be interrupted.
  Task WithInterruption(Interruption* interruption) && {
    handle_.promise().interruption = interruption;
    return std::move(*this);
  }

  bool await_ready() const { return false; }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> caller) {
    promise_type& promise = handle_.promise();
    promise.caller = caller;
    if constexpr (requires { caller.promise().interruption; }) {
      if (!promise.interruption) promise.interruption = caller.promise().interruption;
    }
    return handle_;
  }
  Value await_resume() { return handle_.promise().TakeResult(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;

  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Owns tasks that nobody awaits. Its destructor destroys the unfinished ones, so it is declared
// after the members that they use, and is destroyed only when it is empty or when its event loop
// will deliver no further event.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() {
    while (!roots_.empty()) {
      std::coroutine_handle<Root::promise_type>::from_promise(roots_.back()).destroy();
    }
  }

  // Runs `task` until its first suspension before returning.
  void Spawn(Task<> task) { RunRoot(std::move(task)); }

  bool IsEmpty() const { return roots_.empty(); }

 private:
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  struct Root {
    struct promise_type : Hook {
      promise_type(TaskScope& scope, Task<>& /*task*/) { scope.roots_.push_back(*this); }

      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }
    };
  };

  Root RunRoot(Task<> task) { co_await task; }

  boost::intrusive::list<Root::promise_type, boost::intrusive::constant_time_size<false>> roots_;
};

}  // namespace godwit
