#include "simulation/fiber.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/asan_interface.h>
#include <sanitizer/lsan_interface.h>

// Boost's entry frame outlives the last announced switch, so it cannot be on a fake stack.
extern "C" const char* __asan_default_options() { return "detect_stack_use_after_return=0"; }
#elif __has_feature(thread_sanitizer)
#include <utility>

#include <sanitizer/tsan_interface.h>
#endif

namespace godwit::simulation {
namespace {

constexpr std::size_t kStackSize = std::size_t{256} << 10;

// A Boost.Context stack allocator for memory that the Fiber owns.
struct BorrowedStack {
  boost::context::stack_context allocate() const {
    boost::context::stack_context stack;
    stack.size = kStackSize;
    stack.sp = memory + kStackSize;
    return stack;
  }
  void deallocate(boost::context::stack_context& /*stack*/) const {}

  char* memory;
};

}  // namespace

Fiber::Fiber(Callback body)
    : body_(std::move(body)),
      stack_memory_(std::make_unique_for_overwrite<char[]>(kStackSize)),
      other_stack_{stack_memory_.get(), kStackSize},
      other_context_(std::allocator_arg, BorrowedStack{stack_memory_.get()},
                     [this](boost::context::fiber&& caller) {
                       CompleteSwitch();
                       other_context_ = std::move(caller);
                       body_();
                       AnnounceSwitch();
                       return std::move(other_context_);
                     }) {}

Fiber::~Fiber() {
#if __has_feature(address_sanitizer)
  if (other_context_) __lsan_ignore_object(stack_memory_.release());
#elif __has_feature(thread_sanitizer)
  if (other_tsan_fiber_ != nullptr) __tsan_destroy_fiber(other_tsan_fiber_);
#endif
}

void Fiber::SwitchContext() {
  AnnounceSwitch();
#if __has_feature(thread_sanitizer)
  // Otherwise all fibers share one shadow call stack, whose recorded states fill the memory.
  void* const own_fiber = __tsan_get_current_fiber();
  if (other_tsan_fiber_ == nullptr) other_tsan_fiber_ = __tsan_create_fiber(0);
  __tsan_switch_to_fiber(std::exchange(other_tsan_fiber_, own_fiber), 0);
#endif
  other_context_ = std::move(other_context_).resume();
#if __has_feature(thread_sanitizer)
  if (!other_context_) {  // The body has returned.
    other_tsan_fiber_ = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(own_fiber, 0);
  }
#endif
  CompleteSwitch();
}

void Fiber::AnnounceSwitch() {
#if __has_feature(address_sanitizer)
  __sanitizer_start_switch_fiber(nullptr, other_stack_.bottom, other_stack_.size);
#endif
}

void Fiber::CompleteSwitch() {
#if __has_feature(address_sanitizer)
  __sanitizer_finish_switch_fiber(nullptr, &other_stack_.bottom, &other_stack_.size);
#endif
}

}  // namespace godwit::simulation
