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

  // Runs the body until it calls Suspend or returns. It must return before the fiber is destroyed.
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
  std::unique_ptr<char[]> stack_memory_;
  Stack other_stack_;
  boost::context::fiber other_context_;
};

}  // namespace godwit::simulation
