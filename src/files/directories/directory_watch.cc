#include "files/directories/directory_watch.h"

#include <ranges>

#include "access/access_check.h"
#include "file_store/access_rules.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "namespace/resolution/path_resolver.h"
#include "notification/notifier.h"

namespace godwit::files {
namespace {

bool HidesEntries(const Tree& tree) { return HidesUnreadableEntries(tree, *tree.token); }

// An event below `watched` has only the descriptor, in which a directory has entries to pass on.
FilePermissions MakePermissions(const Directory& watched, access::DescriptorPointer descriptor) {
  const bool is_directory = std::ranges::any_of(
      access::GetEffectiveDacl(*descriptor),
      [](const access::Ace& entry) { return entry.HasAnyFlag(access::Ace::kInheritable); });
  return {.posix = {.is_directory = is_directory},
          .descriptor = std::move(descriptor),
          .is_stored = true,
          .enforces_posix = watched.permissions.value().enforces_posix};
}

}  // namespace

DirectoryWatch::DirectoryWatch(Services services, Handle& directory, WatchOptions options)
    : services_(services), directory_(directory), options_(options), tree_(directory.tree) {
  StartWatch();
}

void DirectoryWatch::StartWatch() {
  const notification::Filter filter = HidesEntries(*tree_)
                                          ? options_.filter | notification::Filter::kNeedsDescriptor
                                          : options_.filter;
  watch_ = services_.notifier.StartWatch(
      {EscapeName(services_.handles.GetStoredPath(directory_)), filter, options_.is_recursive});
}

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
  while (watch_ && !request.is_cancelled_) {
    if (&request == &requests_.front()) {
      auto path = co_await LocateDirectory(request);
      Result<TreePointer> tree = tree_;
      if (watch_) tree = co_await GetCurrentTree(request);
      Result<Directory> directory = Fail(Status::kAccessDenied);
      if (watch_ && tree && (options_.is_recursive || HidesEntries(**tree)))
        directory = co_await EnterDirectory(**tree);
      if (!watch_ || request.is_cancelled_) break;
      if (!path || !tree) co_return Fail(path ? tree.error() : path.error());
      const TreePointer previous = std::exchange(tree_, *std::move(tree));
      if (HidesEntries(*tree_) != HidesEntries(*previous)) {
        StartWatch();
        OverflowOnceActive();
      }
      // Nothing says which of the pending events preceded the change of the user's groups.
      if (*tree_->token != *previous->token) watch_->ForceOverflow();
      if (watch_->IsActive() && std::exchange(has_missed_changes_, false)) watch_->ForceOverflow();
      watch_->SetPath(*std::move(path));
      notification::Events events = TakeEvents(request.max_event_count_, directory);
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

// `directory` is the result of EnterDirectory. It concerns only the events that need a check: those
// below a subdirectory, and all if unreadable entries are hidden.
notification::Events DirectoryWatch::TakeEvents(std::size_t max_count,
                                                const Result<Directory>& directory) {
  bool is_uncertain = false;
  const auto get_access = [&](const access::DescriptorPointer& descriptor,
                              std::span<const access::DescriptorPointer> ancestors) {
    if (!directory) {
      is_uncertain |= directory.error() != Status::kAccessDenied;
      return AccessMask::kNone;
    }
    PathLimit limit = directory->limit;
    for (const access::DescriptorPointer& ancestor : std::views::reverse(ancestors))
      ApplyDescendantLimit(*tree_, MakePermissions(*directory, ancestor), limit);
    return GetEntryAccess(*tree_, limit, MakePermissions(*directory, descriptor));
  };
  notification::Events events = watch_->TakeEvents(max_count, get_access);
  if (!is_uncertain) return events;
  watch_->ForceOverflow();
  return watch_->TakeEvents(max_count, get_access);
}

// Returns the directory's tree, with the user's current token and the share's current settings.
Task<Result<TreePointer>> DirectoryWatch::GetCurrentTree(Request& request) {
  if (!request.get_options_) co_return tree_;
  const TreePointer opened_tree = directory_.tree;  // The handle can be closed meanwhile.
  auto current = co_await request.get_options_();
  if (!current) co_return Fail(current.error());
  TreeOptions options = opened_tree->options;
  options.token = opened_tree->token->GetOptions().has_backup_intent
                      ? access::EnableBackupIntent(current->token)
                      : current->token;
  options.hides_unreadable_entries = current->hides_unreadable_entries;
  if (!current->traverse_bypass_time) options.traverse_bypass_time.reset();
  if (options == tree_->options) co_return tree_;
  const boost::intrusive_ptr<Tree> tree(new Tree());
  tree->root = opened_tree->root;
  tree->token = options.token;
  tree->options = std::move(options);
  if (*tree->token == *tree_->token || !co_await WaitForHandle(request)) co_return tree;
  if (!co_await CanList(*tree)) co_return Fail(Status::kAccessDenied);
  co_return tree;
}

// Must directly precede each call on the handle: a move does not wait for a request that has begun
// to wait, and frees the handle. Returns false if the watch has stopped.
Task<bool> DirectoryWatch::WaitForHandle(Request& request) {
  if (watch_ && request.wait_for_move_ && !request.on_waiting_) co_await request.wait_for_move_();
  co_return watch_ != nullptr;
}

Task<bool> DirectoryWatch::CanList(const Tree& tree) {
  const HandleTable::Call call(services_.handles, directory_);
  const auto location = co_await services_.locator.ReadLink(directory_, /*uses_cache=*/true);
  co_return location&& HasAny(GetOwnAccess(tree, location->permissions.value()),
                              AccessMask::kReadData);
}

// The handle can be closed or discarded meanwhile.
Task<Result<Directory>> DirectoryWatch::EnterDirectory(const Tree& tree) {
  return services_.resolver.EnterDirectory(tree, services_.handles.GetStoredPath(directory_));
}

// A link has several names during a rename, and after one whose node has died.
Task<Result<std::string>> DirectoryWatch::LocateDirectory(Request& request) {
  const locking::LinkState* link = services_.locks.FindLinkState(*directory_.claim);
  if (link != nullptr && link->is_delete_pending) co_return Fail(Status::kDeletePending);
  if (link == nullptr || link->names.size() <= 1) {
    co_return EscapeName(services_.handles.GetStoredPath(directory_));
  }
  if (!co_await WaitForHandle(request)) co_return Fail(Status::kFileClosed);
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
