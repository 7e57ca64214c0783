#include "platform/runtime/io_loop.h"

#include <utility>

namespace godwit::platform {
namespace {

// A full batch leaves before the end of its iteration, so that the two loops work at the same time
// instead of in turns.
constexpr std::size_t kMaxBatchSize = 32;

}  // namespace

MovableIoLoop::MovableIoLoop(EventLoop& owner, Callback input_observer)
    : IoLoop(owner), input_observer_(std::move(input_observer)) {
  owner.AddNestedLoop(loop_);
}

MovableIoLoop::~MovableIoLoop() { outer_loop_->RemoveNestedLoop(loop_); }

void MovableIoLoop::MoveTo(EventLoop& outer_loop) {
  if (next_outer_loop_ == nullptr && outer_loop_ == &outer_loop) return;
  if (std::exchange(next_outer_loop_, &outer_loop) != nullptr) return;
  outer_loop_->Post([this, source = outer_loop_] {
    source->RemoveNestedLoop(loop_);
    GetOwnerLoop().Post([this] {
      outer_loop_ = std::exchange(next_outer_loop_, nullptr);
      outer_loop_->Post([this, destination = outer_loop_] { destination->AddNestedLoop(loop_); });
    });
  });
}

void MovableIoLoop::Channel::AddCallback(Callback callback) {
  batch_.reserve(kMaxBatchSize / 4);
  batch_.push_back(std::move(callback));
  if (batch_.size() == kMaxBatchSize) HandleFlush();
  source_.ScheduleFlush(*this);
}

void MovableIoLoop::Channel::HandleFlush() {
  if (batch_.empty()) return;
  destination_.Post([batch = std::exchange(batch_, {}), observer = observer_]() mutable {
    for (Callback& callback : batch) std::exchange(callback, nullptr)();
    if (observer != nullptr) (*observer)();
  });
}

}  // namespace godwit::platform
