#include "inspection/session_report.h"

#include <algorithm>
#include <map>

#include "file_store/client_paths.h"
#include "file_store/names.h"
#include "files/handles/handle.h"
#include "identity/names.h"

namespace godwit::inspection {
namespace {

using sessions::HandleId;
using sessions::Session;

// The handles that one iteration of the event loop examines.
constexpr std::size_t kSliceSize = 4096;

void AddConnections(const Session& session, Report::Session& entry) {
  std::map<std::string, Report::Connection*> connections;  // By folded name.
  for (const auto& [share, handle_count] : session.CountHandlesByShare()) {
    Report::Connection*& connection = connections[identity::FoldName(share)];
    if (connection == nullptr) connection = entry.add_connections();
    connection->set_share(share);
    connection->set_handle_count(connection->handle_count() + handle_count);
  }
}

std::string FormatPath(const files::SharePath& path) {
  return path.share + (path.path.empty() ? "" : "/") + path.path;
}

}  // namespace

class SessionReporter::Search {
 public:
  Search(SessionReporter& reporter, const Message::Query& query)
      : reporter_(reporter), request_(query.request()), tree_path_(query.tree_path()) {
    if (request_.has_file() && tree_path_.empty())
      key_ = records::MakeFileKey(query.file_system_id(), query.inode());
  }

  Task<Report> BuildPage() {
    if (key_ && reporter_.records_.GetClaims().Find(*key_) == nullptr) co_return {};
    if (!tree_path_.empty()) {
      for (const proto::ShareEntry& share : co_await reporter_.identities_.ListShares()) {
        share_paths_[identity::FoldName(share.name())] = share.path();
      }
    }
    std::map<std::uint64_t, sessions::SessionPointer> sessions;  // Null for a durable handle.
    for (const sessions::SessionPointer& session : reporter_.sessions_.ListSessions()) {
      const std::uint64_t id = ToInteger(session->GetId());
      if (IsSelected(id, session->GetUser().name)) sessions.emplace(id, session);
    }
    const bool lists_handles = request_.subject() == proto::InspectRequest::HANDLES;
    for (const HandleId id : lists_handles ? GetDurableTable().ListHandleIds() : HandleIdList()) {
      if (++examined_count_ % kSliceSize == 0) co_await EndSlice();
      const auto handle = FindDisconnectedHandle(reporter_.sessions_, id);
      if (handle && IsSelected(ToInteger(id), handle->durability.user_name()))
        sessions.emplace(ToInteger(id), nullptr);
    }

    Report report;
    std::size_t byte_count = 0;
    for (const auto& [id, session] : sessions) {
      if (byte_count >= kPageByteCount) {
        report.set_has_more(true);
        break;
      }
      Report::Session entry;
      if (!session) {
        if (++examined_count_ % kSliceSize == 0) co_await EndSlice();
        if (!DescribeDisconnectedHandle(HandleId{id}, entry)) continue;
      } else if (lists_handles) {
        co_await AddHandles(*session, entry);
        if ((request_.has_file() || request_.selects_waiters()) && entry.handles().empty())
          continue;
      } else {
        AddConnections(*session, entry);
      }
      if (session) DescribeSession(*session, entry);
      byte_count += entry.ByteSizeLong();
      *report.add_sessions() = std::move(entry);
    }
    co_return report;
  }

 private:
  using Waiters = std::multimap<locking::EntryId, records::WaiterClaim>;  // By handle.
  using HandleIdList = std::vector<HandleId>;

  sessions::DurableTable& GetDurableTable() {
    return reporter_.sessions_.GetDurableService().GetTable();
  }

  Task<> EndSlice() {
    co_await SleepFor(reporter_.environment_.scheduler, 1us);
    waiters_.reset();
  }

  bool IsSelected(std::uint64_t id, const std::string& user) const {
    return id > request_.start_after() &&
           (!request_.has_session_id() || id == request_.session_id()) &&
           (!request_.has_user() ||
            identity::FoldName(user) == identity::FoldName(request_.user()));
  }

  // Adds the handle to `entry` if the request selects it. Returns false if it omits a part.
  bool AddHandle(HandleId id, const files::Handle& handle, const std::string& share,
                 Report::Session& entry) {
    if (request_.has_start_after_handle() && ToInteger(id) <= request_.start_after_handle())
      return true;
    const records::HandleClaim& claim = GetDataClaim(handle);
    if (request_.selects_waiters() && claim.pending_request_count == 0) return true;
    if (key_ && GetFileKey(handle) != *key_) return true;
    const files::SharePath path =
        ToSharePath(handle.tree->options, share, reporter_.files_.GetHandleInfo(handle).path);
    if (!tree_path_.empty() &&
        !files::IsAtOrBelow(GetFoldedPath(share_paths_[identity::FoldName(path.share)], path.path),
                            tree_path_)) {
      return true;
    }
    if (IsSessionFull()) return false;
    Report::Handle& described = *entry.add_handles();
    described.set_id(ToInteger(id));
    described.set_path(FormatPath(path));
    described.set_access(ToInteger(claim.open.mode.access));
    described.set_share_mode(ToInteger(claim.open.mode.share));
    described.set_age_seconds(reporter_.ages_.GetAgeSeconds(claim.open.id));
    session_byte_count_ += described.ByteSizeLong();
    return AddWaiters(claim, described) && AddGrantedLocks(claim, described);
  }

  // Returns false if it has reconnected or ended, or the request does not select it.
  bool DescribeDisconnectedHandle(HandleId id, Report::Session& entry) {
    const auto handle = FindDisconnectedHandle(reporter_.sessions_, id);
    if (!handle) return false;
    session_byte_count_ = 0;
    entry.set_is_truncated(!AddHandle(id, *handle->handle, handle->durability.share(), entry));
    if (entry.handles().empty()) return false;
    entry.set_id(ToInteger(id));
    entry.set_node_id(ToInteger(reporter_.environment_.self.id));
    entry.set_user(handle->durability.user_name());
    entry.set_handle_count(1);
    entry.set_lock_count(entry.handles(0).locks_size());
    return true;
  }

  void DescribeSession(const Session& session, Report::Session& entry) const {
    const sessions::Attachment& attachment = session.GetAttachment();
    entry.set_id(ToInteger(session.GetId()));
    entry.set_node_id(ToInteger(reporter_.environment_.self.id));
    entry.set_user(session.GetUser().name);
    entry.set_client_address(attachment.client_address);
    entry.set_server_address(attachment.server_address);
    entry.set_is_connected(attachment.link != nullptr);
    entry.set_age_seconds((reporter_.environment_.scheduler.GetTime() - session.GetStartTime()) /
                          1s);
    entry.set_handle_count(session.GetHandleCount());
    entry.set_lock_count(session.GetLockCount());
  }

  Task<> AddHandles(const Session& session, Report::Session& entry) {
    session_byte_count_ = 0;
    HandleIdList handle_ids = session.GetHandles().ListIds();
    std::ranges::sort(handle_ids);
    for (const HandleId handle_id : handle_ids) {
      if (++examined_count_ % kSliceSize == 0) co_await EndSlice();
      const files::Handle* handle = session.GetHandles().Find(handle_id);
      if (handle != nullptr &&
          !AddHandle(handle_id, *handle, session.GetShareName(handle_id), entry)) {
        entry.set_is_truncated(true);
        break;
      }
    }
  }

  bool AddWaiters(const records::HandleClaim& claim, Report::Handle& entry) {
    if (claim.pending_request_count == 0) return true;
    for (auto [next, end] = GetWaiters().equal_range(claim.open.id); next != end; ++next) {
      const auto& [generation, sequence_number] = next->second.request.version;
      const std::uint64_t position[] = {ToInteger(generation), ToInteger(sequence_number)};
      if (!AddLock(next->second.request.GetEntry(0), position, entry)) return false;
    }
    return true;
  }

  bool AddGrantedLocks(const records::HandleClaim& claim, Report::Handle& entry) {
    std::vector<locking::RangeEntry> ranges;
    // A lock takes at least two bytes, so a page ends before these do.
    if (claim.ranges) claim.ranges->AppendEntries(ranges, kPageByteCount / 2 + 1);
    return std::ranges::all_of(ranges, [&](const locking::RangeEntry& range) {
      return IsReservation(range.lock.mode) || AddLock(range, {}, entry);
    });
  }

  bool AddLock(const locking::RangeEntry& range, std::span<const std::uint64_t> position,
               Report::Handle& entry) {
    if (IsSessionFull()) return false;
    Report::Lock& lock = *entry.add_locks();
    lock.set_offset(range.lock.range.offset);
    lock.set_length(range.lock.range.length);
    lock.set_is_exclusive(range.lock.mode == locking::RangeMode::kExclusive);
    lock.set_age_seconds(reporter_.ages_.GetAgeSeconds(range.id));
    lock.mutable_ticket()->Add(position.begin(), position.end());
    session_byte_count_ += lock.ByteSizeLong() + 2;  // With its tag and length.
    return true;
  }

  bool IsSessionFull() const { return session_byte_count_ >= kPageByteCount; }

  const Waiters& GetWaiters() {
    if (waiters_) return *waiters_;
    waiters_.emplace();
    for (const records::WaiterClaim& waiter : reporter_.records_.GetRangeRequests().ListWaiters()) {
      waiters_->emplace(waiter.request.owner, waiter);
    }
    return *waiters_;
  }

  SessionReporter& reporter_;
  const proto::InspectRequest& request_;
  const std::string& tree_path_;
  std::optional<records::RecordKey> key_;
  std::map<std::string, std::string> share_paths_;  // By folded name.
  std::optional<Waiters> waiters_;                  // Valid during one slice.
  std::size_t examined_count_ = 0;
  std::size_t session_byte_count_ = 0;
};

Task<Report> SessionReporter::BuildPage(const Message::Query& query) {
  co_return co_await Search(*this, query).BuildPage();
}

std::string GetFoldedPath(const std::string& share_path, const std::string& path) {
  return identity::FoldName(path.empty() ? share_path : share_path + "/" + path);
}

std::string GetHandlePath(const Session& session, HandleId handle_id) {
  const sessions::HandleTable& handles = session.GetHandles();
  return FormatPath(ToSharePath(handles.Find(handle_id)->tree->options,
                                session.GetShareName(handle_id), handles.GetInfo(handle_id)->path));
}

sessions::DurableHandlePointer FindDisconnectedHandle(sessions::SessionManager& sessions,
                                                      HandleId id) {
  auto handle = sessions.GetDurableService().GetTable().Find(id);
  return handle && handle->phase == sessions::DurableHandle::Phase::kDisconnected ? handle
                                                                                  : nullptr;
}

}  // namespace godwit::inspection
