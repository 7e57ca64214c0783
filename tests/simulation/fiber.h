#pragma once

#include <cstddef>
#include <memory>

#include <boost/context/fiber.hpp>

#include "base/function.h"

namespace godwit::simulation {

// A stackful coroutine that reports its stack switches to AddressSanitizer, which Boost's
// assembly implementation does not.
class Fiber {
 public:
  explicit Fiber(Callback body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  // Does not unwind an unfinished body, whose heap objects therefore leak: it may be suspended
  // inside a destructor, which no exception can leave.
  ~Fiber();

  // Runs the body until it calls Suspend or returns.
  void Resume() { SwitchContext(); }
  void Suspend() { SwitchContext(); }

 private:
  struct Stack {
    const void* bottom = nullptr;
    std::size_t size = 0;
  };

  void SwitchContext();
  void AnnounceSwitch();
  void CompleteSwitch();

  Callback body_;
  [[maybe_unused]] void* other_tsan_fiber_ = nullptr;
  std::unique_ptr<char[]> stack_memory_;
  Stack other_stack_;
  union {
    boost::context::fiber other_context_;  // Its destructor would unwind the body.
  };
};

}  // namespace godwit::simulation
