#pragma once

#include <cstddef>
#include <optional>

#include <boost/intrusive/list.hpp>

#include "access/token.h"
#include "base/status.h"
#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "file_store/types.h"
#include "notification/watch.h"
#include "records/lock_service.h"

namespace godwit::notification {
class Notifier;
}  // namespace godwit::notification

namespace godwit::files {

class DescriptorBudget;
class HandleTable;
class LinkLocator;

struct WatchOptions {
  notification::Filter filter = notification::Filter::kNone;
  bool is_recursive = false;
};

// The watch of one directory handle, and the requests that wait for its events. It keeps the events
// between two requests. FileService::WatchDirectory creates it.
class DirectoryWatch {
 public:
  class Request : public boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // Returns the token that the watch's user has now, or fails if it has lost the share.
    using TokenSource = Function<Task<Result<access::TokenPointer>>()>;

    // `on_waiting` runs at most once: when there is no event, and the watch is active on all nodes.
    // Without `get_token`, the token of the directory's open applies.
    Request(Scheduler& scheduler, std::size_t max_event_count, Callback on_waiting,
            TokenSource get_token = nullptr)
        : max_event_count_(max_event_count),
          on_waiting_(std::move(on_waiting)),
          get_token_(std::move(get_token)),
          wakeup_(scheduler) {}

    void Cancel() {
      is_cancelled_ = true;
      wakeup_.NotifyAll();
    }

   private:
    friend class DirectoryWatch;

    std::size_t max_event_count_;
    Callback on_waiting_;
    TokenSource get_token_;
    WaitQueue wakeup_;
    bool is_cancelled_ = false;
  };

  struct Services {
    Environment environment;
    const records::LockService& locks;
    notification::Notifier& notifier;
    HandleTable& handles;
    LinkLocator& locator;
    DescriptorBudget& budget;
  };

  DirectoryWatch(Services services, Handle& directory, WatchOptions options);

  // Waits for at least one event, or for an overflow. Concurrent requests complete in order. Fails
  // with kCancelled, with kDeletePending, or with kFileClosed after Stop.
  Task<Result<notification::Events>> WaitForEvents(Request& request);

  bool IsActive() const { return watch_ && watch_->IsActive(); }
  // Makes the next result an overflow.
  void ForceOverflow();
  // The same as soon as the watch is active on all nodes, so that a listing after it misses
  // nothing.
  void OverflowOnceActive() { has_missed_changes_ = true; }
  // Must precede the handle's close.
  void Stop();

 private:
  Task<Result<notification::Events>> RunRequest(Request& request);
  Task<bool> CanKeepWatch(const access::Token& token);
  Task<Result<std::string>> LocateDirectory();
  void WakeRequests();

  Services services_;
  Handle& directory_;
  access::TokenPointer token_;                  // As of the latest check for events.
  std::unique_ptr<notification::Watch> watch_;  // Null after Stop.
  bool has_missed_changes_ = false;
  boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>> requests_;
};

}  // namespace godwit::files
