#include "sessions/requests/request_window.h"

#include <utility>

namespace godwit::sessions {
namespace {

// The coroutine frames and storage job of a request, beside its buffers.
constexpr std::size_t kRequestOverheadBytes = std::size_t{4} << 10;
// A client may use this much whatever its user holds, so that it can still release something.
constexpr std::size_t kGuaranteedBytes = std::size_t{64} << 10;
// Beyond this backlog, a handle's transfers stay in the window while the storage makes progress,
// which slows the client down. Without progress for kStallTimeout, new ones are refused instead.
constexpr std::size_t kMaxBacklogBytes = std::size_t{128} << 20;
constexpr Duration kStallTimeout = 2s;

}  // namespace

RequestWindow::Request::Request(RequestWindow& window, RequestCost cost, Callback on_slow)
    : window_(window),
      cost_(cost),
      on_slow_(std::move(on_slow)),
      start_time_(window.monitor_.scheduler_.GetTime()) {
  window_.request_bytes_ += cost_.byte_count + kRequestOverheadBytes;
  window_.UpdateCharge();
  const Backlog* const backlog = window_.FindBacklog(cost_);
  const bool is_handle_blocked = backlog != nullptr && backlog->byte_count < kMaxBacklogBytes &&
                                 start_time_ - backlog->progress_time >= kSlowRequestAge;
  SetState(is_handle_blocked ? State::kSlow : State::kInWindow);
  window_.monitor_.ScheduleCheck(*this, start_time_);
}

RequestWindow::Request::~Request() {
  SetState(State::kUncounted);
  window_.request_bytes_ -= cost_.byte_count + kRequestOverheadBytes;
  window_.UpdateCharge();
}

void RequestWindow::Request::MarkWaiting() {
  unlink();
  SetState(State::kUncounted);
}

void RequestWindow::Request::SetState(State state) {
  if (state == state_) return;
  const auto get_load = [this](State counted_state) -> Load& {
    return counted_state == State::kSlow ? window_.slow_load_ : window_.window_load_;
  };
  if (state_ != State::kUncounted) {
    --get_load(state_).request_count;
    get_load(state_).byte_count -= cost_.byte_count;
  }
  if (state != State::kUncounted) {
    ++get_load(state).request_count;
    get_load(state).byte_count += cost_.byte_count;
  }
  const State previous_state = std::exchange(state_, state);
  if (!cost_.transfer_handle_id || (state != State::kSlow && previous_state != State::kSlow))
    return;

  const std::size_t byte_count = cost_.byte_count + kRequestOverheadBytes;
  Backlog& backlog =
      window_.backlogs_.try_emplace(*cost_.transfer_handle_id, Backlog{0, start_time_})
          .first->second;
  if (state == State::kSlow) {
    backlog.byte_count += byte_count;
  } else if (backlog.byte_count == byte_count) {
    window_.backlogs_.erase(*cost_.transfer_handle_id);
  } else {
    backlog.byte_count -= byte_count;
    backlog.progress_time = window_.monitor_.scheduler_.GetTime();
  }
}

void RequestWindow::Request::HandleCheckTime(Time now) {
  const Backlog* const backlog = window_.FindBacklog(cost_);
  if (state_ == State::kInWindow && backlog != nullptr && backlog->byte_count >= kMaxBacklogBytes &&
      now - backlog->progress_time < kStallTimeout) {
    window_.monitor_.ScheduleCheck(*this, now);
  } else {
    SetState(State::kSlow);
  }
  on_slow_();
}

void RequestWindow::SetUser(std::shared_ptr<NodeBudget> budget, const identity::User& user) {
  if (!charge_) user_queue_ = charge_.emplace(std::move(budget), user).GetUserQueue();
}

// The capacity grows by the slow requests, and thus doubles with each kSlowRequestAge in which a
// client sends only blocked ones. So N of them delay a later request by O(log N).
bool RequestWindow::IsFull() const {
  if (window_load_.request_count == 0) return false;
  return window_load_.request_count >= capacity_.request_count + slow_load_.request_count ||
         window_load_.byte_count >= capacity_.byte_count + slow_load_.byte_count ||
         GetMemoryPressure() != MemoryPressure::kNone;
}

bool RequestWindow::CheckAdmission(const RequestCost& cost) const {
  const Backlog* const backlog = FindBacklog(cost);
  const bool is_handle_stalled =
      backlog != nullptr && backlog->byte_count >= kMaxBacklogBytes &&
      monitor_.scheduler_.GetTime() - backlog->progress_time >= kStallTimeout;
  const bool is_memory_full = request_bytes_ + cost.byte_count > kGuaranteedBytes &&
                              GetMemoryPressure() >= MemoryPressure::kFull;
  if (!is_handle_stalled && !is_memory_full) return true;
  if (charge_) charge_->ReportRefusal();
  return false;
}

std::shared_ptr<void> RequestWindow::ReserveFrame(std::size_t byte_count, Callback admit) {
  if (charge_)
    return charge_->GetBudget().GetFrameQueue().ReserveFrame(*charge_, byte_count,
                                                             std::move(admit));
  admit();
  return nullptr;
}

bool RequestWindow::SetBufferedBytes(std::size_t byte_count) {
  buffered_bytes_ = byte_count;
  UpdateCharge();
  const std::size_t total_bytes = request_bytes_ + buffered_bytes_;
  const bool has_grown = total_bytes > std::exchange(checked_bytes_, total_bytes);
  if (!has_grown || total_bytes <= kGuaranteedBytes || !charge_ || !charge_->IsExhaustingMemory())
    return true;
  charge_->ReportRefusal();
  return false;
}

const RequestWindow::Backlog* RequestWindow::FindBacklog(const RequestCost& cost) const {
  if (backlogs_.empty() || !cost.transfer_handle_id) return nullptr;
  const auto entry = backlogs_.find(*cost.transfer_handle_id);
  return entry == backlogs_.end() ? nullptr : &entry->second;
}

MemoryPressure RequestWindow::GetMemoryPressure() const {
  return charge_ ? charge_->GetMemoryPressure() : MemoryPressure::kNone;
}

void RequestWindow::UpdateCharge() {
  if (!charge_) return;
  charge_->Adjust(Resource::kMemoryBytes,
                  static_cast<std::ptrdiff_t>(request_bytes_ + buffered_bytes_ -
                                              charge_->GetAmount(Resource::kMemoryBytes)));
}

void SlowRequestMonitor::ScheduleCheck(RequestWindow::Request& request, Time now) {
  request.check_time_ = now + kSlowRequestAge;
  requests_.push_back(request);
  if (!timer_.IsPending()) timer_.Start(kSlowRequestAge, [this] { CheckRequests(); });
}

void SlowRequestMonitor::CheckRequests() {
  const Time now = scheduler_.GetTime();
  while (!requests_.empty() && requests_.front().check_time_ <= now) {
    RequestWindow::Request& request = requests_.front();
    requests_.pop_front();
    request.HandleCheckTime(now);
  }
  if (requests_.empty()) return;
  timer_.Start(requests_.front().check_time_ - now, [this] { CheckRequests(); });
}

}  // namespace godwit::sessions
