#pragma once

#include <cstddef>
#include <optional>

#include <boost/intrusive/list.hpp>

#include "base/status.h"
#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "file_store/location.h"
#include "file_store/tree.h"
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
class PathResolver;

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
    // Returns the options that the watch's user has now, or fails if it has lost the share.
    using OptionsSource = Function<Task<Result<TreeOptions>>()>;

    // `on_waiting` runs at most once: when there is no event, and the watch is active on all nodes.
    // Without `get_options`, those of the directory's open apply.
    // `wait_for_move` completes when no move of the directory's handle is in progress.
    Request(Scheduler& scheduler, std::size_t max_event_count, Callback on_waiting,
            OptionsSource get_options = nullptr, Function<Task<>()> wait_for_move = nullptr)
        : max_event_count_(max_event_count),
          on_waiting_(std::move(on_waiting)),
          get_options_(std::move(get_options)),
          wait_for_move_(std::move(wait_for_move)),
          wakeup_(scheduler) {}

    void Cancel() {
      is_cancelled_ = true;
      wakeup_.NotifyAll();
    }

   private:
    friend class DirectoryWatch;

    std::size_t max_event_count_;
    Callback on_waiting_;
    OptionsSource get_options_;
    Function<Task<>()> wait_for_move_;
    WaitQueue wakeup_;
    bool is_cancelled_ = false;
  };

  struct Services {
    Environment environment;
    const records::LockService& locks;
    notification::Notifier& notifier;
    HandleTable& handles;
    LinkLocator& locator;
    PathResolver& resolver;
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
  void StartWatch();
  Task<Result<TreePointer>> GetCurrentTree(Request& request);
  Task<bool> WaitForHandle(Request& request);
  Task<bool> CanList(const Tree& tree);
  Task<Result<Directory>> EnterDirectory(const Tree& tree);
  notification::Events TakeEvents(std::size_t max_count, const Result<Directory>& directory);
  Task<Result<std::string>> LocateDirectory(Request& request);
  void WakeRequests();

  Services services_;
  Handle& directory_;
  WatchOptions options_;
  TreePointer tree_;                            // As of the latest check for events.
  std::unique_ptr<notification::Watch> watch_;  // Null after Stop.
  bool has_missed_changes_ = false;
  boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>> requests_;
};

}  // namespace godwit::files
