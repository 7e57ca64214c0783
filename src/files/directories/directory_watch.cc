#include "files/directories/directory_watch.h"

#include <ranges>

#include "access/access_check.h"
#include "file_store/access_rules.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "notification/notifier.h"

namespace godwit::files {
namespace {

notification::Filter SelectFilter(const Tree& tree, notification::Filter filter) {
  return HidesUnreadableEntries(tree, *tree.token) ? filter | notification::Filter::kNeedsDescriptor
                                                   : filter;
}

}  // namespace

DirectoryWatch::DirectoryWatch(Services services, Handle& directory, WatchOptions options)
    : services_(services),
      directory_(directory),
      token_(directory.tree->token),
      watch_(services.notifier.StartWatch({EscapeName(services.handles.GetStoredPath(directory)),
                                           SelectFilter(*directory.tree, options.filter),
                                           options.is_recursive})) {}

Task<Result<notification::Events>> DirectoryWatch::WaitForEvents(Request& request) {
  requests_.push_back(request);
  auto events = co_await RunRequest(request);
  request.unlink();
  WakeRequests();
  if (events) {
    services_.environment.counters.Increment(*events ? "notification.answers"
                                                     : "notification.overflows");
  }
  co_return events;
}

void DirectoryWatch::ForceOverflow() {
  if (watch_) watch_->ForceOverflow();
  WakeRequests();
}

void DirectoryWatch::Stop() {
  watch_.reset();
  WakeRequests();
}

Task<Result<notification::Events>> DirectoryWatch::RunRequest(Request& request) {
  const auto get_access = [this](const access::SecurityDescriptor& descriptor) {
    return access::GetGrantedAccess(*token_, descriptor);
  };
  while (watch_ && !request.is_cancelled_) {
    if (&request == &requests_.front()) {
      auto path = co_await LocateDirectory();
      Result<access::TokenPointer> token = token_;
      if (watch_ && request.get_token_) token = co_await request.get_token_();
      if (watch_ && directory_.tree->token->GetOptions().has_backup_intent)
        token = token.map(access::EnableBackupIntent);
      const bool is_token_new = token && *token != token_ && **token != *token_;
      if (watch_ && is_token_new && !co_await CanKeepWatch(**token)) {
        token = Fail(Status::kAccessDenied);
      }
      if (!watch_ || request.is_cancelled_) break;
      if (!path || !token) co_return Fail(path ? token.error() : path.error());
      // Nothing says which of the pending events preceded the change of the user's groups.
      if (is_token_new) watch_->ForceOverflow();
      if (watch_->IsActive() && std::exchange(has_missed_changes_, false)) watch_->ForceOverflow();
      token_ = *std::move(token);
      watch_->SetPath(*std::move(path));
      notification::Events events = watch_->TakeEvents(request.max_event_count_, get_access);
      if (!events || !events->empty()) co_return events;
      watch_->SetListener([this] { WakeRequests(); });
    }
    if (request.on_waiting_ && watch_->IsActive()) {
      std::exchange(request.on_waiting_, nullptr)();
    } else {
      co_await request.wakeup_.Wait();
    }
  }
  co_return Fail(watch_ ? Status::kCancelled : Status::kFileClosed);
}

Task<bool> DirectoryWatch::CanKeepWatch(const access::Token& token) {
  // The watch of a former administrator hides nothing.
  const Tree& tree = *directory_.tree;
  if (HidesUnreadableEntries(tree, token) && !HidesUnreadableEntries(tree, *tree.token))
    co_return false;
  const HandleTable::Call call(services_.handles, directory_);
  const auto location = co_await services_.locator.ReadLink(directory_, /*uses_cache=*/true);
  co_return location&& HasAny(GetOwnAccess(token, location->permissions.value()),
                              AccessMask::kReadData);
}

// A link has several names during a rename, and after one whose node has died.
Task<Result<std::string>> DirectoryWatch::LocateDirectory() {
  const locking::LinkState* link = services_.locks.FindLinkState(*directory_.claim);
  if (link != nullptr && link->is_delete_pending) co_return Fail(Status::kDeletePending);
  if (link == nullptr || link->names.size() <= 1) {
    co_return EscapeName(services_.handles.GetStoredPath(directory_));
  }
  const HandleTable::Call call(services_.handles, directory_);
  DescriptorBudget::Permit permit(services_.budget, Location::kDescriptorCount,
                                  GetJobKey(directory_));
  co_await permit.Acquire();
  const auto location = co_await services_.locator.LocateLink(directory_, std::nullopt);
  co_return location.map([](const Location& found) { return EscapeName(found.path); });
}

// Only the first request takes events. The last ones may still have to call `on_waiting_`.
void DirectoryWatch::WakeRequests() {
  if (requests_.empty()) return;
  requests_.front().wakeup_.NotifyAll();
  for (Request& request : std::views::reverse(requests_)) {
    if (!request.on_waiting_) break;
    request.wakeup_.NotifyAll();
  }
}

}  // namespace godwit::files
