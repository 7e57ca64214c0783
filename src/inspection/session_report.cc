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

files::SharePath GetSharePath(const Session& session, HandleId handle_id) {
  const sessions::HandleTable& handles = session.GetHandles();
  return ToSharePath(handles.Find(handle_id)->tree->options, session.GetShareName(handle_id),
                     handles.GetInfo(handle_id)->path);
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
    Report report;
    std::size_t byte_count = 0;
    for (const sessions::SessionPointer& session : reporter_.sessions_.ListSessions()) {
      if (!IsSelected(*session)) continue;
      if (byte_count >= kPageByteCount) {
        report.set_has_more(true);
        break;
      }
      Report::Session entry;
      if (request_.subject() == proto::InspectRequest::HANDLES) {
        co_await AddHandles(*session, entry);
        if ((request_.has_file() || request_.selects_waiters()) && entry.handles().empty())
          continue;
      } else {
        AddConnections(*session, entry);
      }
      DescribeSession(*session, entry);
      byte_count += entry.ByteSizeLong();
      *report.add_sessions() = std::move(entry);
    }
    co_return report;
  }

 private:
  using Waiters = std::multimap<locking::EntryId, records::WaiterClaim>;  // By handle.

  bool IsSelected(const Session& session) const {
    const std::uint64_t id = ToInteger(session.GetId());
    return id > request_.start_after() &&
           (!request_.has_session_id() || id == request_.session_id()) &&
           (!request_.has_user() ||
            identity::FoldName(session.GetUser().name) == identity::FoldName(request_.user()));
  }

  bool IsSelected(const Session& session, HandleId handle_id, const files::Handle& handle) {
    if (request_.selects_waiters() && GetDataClaim(handle).pending_request_count == 0) return false;
    if (tree_path_.empty()) return !key_ || GetFileKey(handle) == *key_;
    const auto [share, path] = GetSharePath(session, handle_id);
    return files::IsAtOrBelow(GetFoldedPath(share_paths_[identity::FoldName(share)], path),
                              tree_path_);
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
    std::vector<HandleId> handle_ids = session.GetHandles().ListIds();
    if (request_.has_start_after_handle()) {
      std::erase_if(handle_ids,
                    [&](HandleId id) { return ToInteger(id) <= request_.start_after_handle(); });
    }
    std::ranges::sort(handle_ids);
    for (const HandleId handle_id : handle_ids) {
      if (++examined_count_ % kSliceSize == 0) {
        co_await SleepFor(reporter_.environment_.scheduler, 1us);
        waiters_.reset();
      }
      const files::Handle* handle = session.GetHandles().Find(handle_id);
      if (handle == nullptr || !IsSelected(session, handle_id, *handle)) continue;
      if (IsSessionFull() || !DescribeHandle(session, handle_id, *entry.add_handles())) {
        entry.set_is_truncated(true);
        break;
      }
    }
  }

  // Returns false if it omits locks.
  bool DescribeHandle(const Session& session, HandleId handle_id, Report::Handle& entry) {
    const records::HandleClaim& claim = GetDataClaim(*session.GetHandles().Find(handle_id));
    entry.set_id(ToInteger(handle_id));
    entry.set_path(GetHandlePath(session, handle_id));
    entry.set_access(ToInteger(claim.open.mode.access));
    entry.set_share_mode(ToInteger(claim.open.mode.share));
    entry.set_age_seconds(reporter_.ages_.GetAgeSeconds(claim.open.id));
    session_byte_count_ += entry.ByteSizeLong();
    return AddWaiters(claim, entry) && AddGrantedLocks(claim, entry);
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
  const auto [share, path] = GetSharePath(session, handle_id);
  return share + (path.empty() ? "" : "/") + path;
}

}  // namespace godwit::inspection
