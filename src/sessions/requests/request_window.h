#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "sessions/ids.h"
#include "sessions/requests/node_budget.h"

namespace godwit::sessions {

// A request that is in progress for this long is slow.
inline constexpr Duration kSlowRequestAge = 500ms;

struct RequestCost {
  std::size_t byte_count = 0;                  // Of the request's and the response's buffers.
  std::optional<HandleId> transfer_handle_id;  // For a read or a write.
};

class SlowRequestMonitor;

// Flow control for one client. The front end stops reading while the window is full, which keeps
// buffers few. A slow request leaves the window, so that a blocked file does not keep the requests
// for other files, the echoes and the unlocks from being read. It still counts against its user's
// memory. See journal/request-limits.md.
class RequestWindow {
 public:
  // One request, or one compound, in progress.
  class Request : public boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // `on_slow` runs after kSlowRequestAge, and again if the request leaves the window only later.
    // It must not destroy the request.
    Request(RequestWindow& window, RequestCost cost, Callback on_slow);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request();

    Time GetStartTime() const { return start_time_; }
    // For a lock request that waits for another client. It leaves the window, and is not slow.
    void MarkWaiting();

   private:
    friend class SlowRequestMonitor;

    enum class State : std::uint8_t { kUncounted, kInWindow, kSlow };

    void SetState(State state);
    void HandleCheckTime(Time now);

    RequestWindow& window_;
    RequestCost cost_;
    Callback on_slow_;
    Time start_time_;
    Time check_time_;
    State state_ = State::kUncounted;
  };

  RequestWindow(SlowRequestMonitor& monitor, std::size_t max_request_count,
                std::size_t max_byte_count)
      : monitor_(monitor), capacity_{max_request_count, max_byte_count} {}

  // Charges the requests and buffers to `user` from now on. Only the first call has an effect.
  void SetUser(std::shared_ptr<NodeBudget> budget, const identity::User& user);
  // Returns null before SetUser.
  const UserQueuePointer& GetUserQueue() const { return user_queue_; }

  bool HasRequests() const { return request_bytes_ > 0; }
  bool HasSlowRequests() const { return slow_load_.request_count > 0; }
  // Returns true if the front end must stop reading.
  bool IsFull() const;
  // Returns the unsent output beyond which it must stop too.
  std::size_t GetMaxUnsentBytes(std::size_t usual_limit) const {
    return GetMemoryPressure() == MemoryPressure::kNone ? usual_limit : 0;
  }

  // Returns false if a new request must fail with kInsufficientResources. The front end ignores
  // that for a request that releases something.
  [[nodiscard]] bool CheckAdmission(const RequestCost& cost) const;

  // As FrameQueue::ReserveFrame. Before SetUser it admits at once.
  std::shared_ptr<void> ReserveFrame(std::size_t byte_count, Callback admit);

  // Sets the size of the client's other buffers: input, unsent output and retained responses. They
  // cannot be refused, so this returns false if the client's sessions must end instead, because its
  // user alone exhausts the memory.
  [[nodiscard]] bool SetBufferedBytes(std::size_t byte_count);

 private:
  struct Load {
    std::size_t request_count = 0;
    std::size_t byte_count = 0;
  };

  // The slow transfers of one handle.
  struct Backlog {
    std::size_t byte_count = 0;
    Time progress_time;  // When one last completed, or the first started.
  };

  const Backlog* FindBacklog(const RequestCost& cost) const;
  MemoryPressure GetMemoryPressure() const;
  void UpdateCharge();

  SlowRequestMonitor& monitor_;
  const Load capacity_;
  Load window_load_;
  Load slow_load_;
  std::size_t request_bytes_ = 0;  // Of all requests, in any state.
  std::size_t buffered_bytes_ = 0;
  std::size_t checked_bytes_ = 0;  // The sum of both at the latest SetBufferedBytes.
  boost::unordered_flat_map<HandleId, Backlog> backlogs_;
  std::optional<ResourceCharge> charge_;
  UserQueuePointer user_queue_;
};

// Finds a node's slow requests with one timer, so that a request costs no timer of its own.
class SlowRequestMonitor {
 public:
  explicit SlowRequestMonitor(Scheduler& scheduler) : scheduler_(scheduler), timer_(scheduler) {}

 private:
  friend class RequestWindow;
  friend class RequestWindow::Request;

  void ScheduleCheck(RequestWindow::Request& request, Time now);
  void CheckRequests();

  Scheduler& scheduler_;
  Timer timer_;
  // In the order of `check_time_`.
  boost::intrusive::list<RequestWindow::Request, boost::intrusive::constant_time_size<false>>
      requests_;
};

}  // namespace godwit::sessions
