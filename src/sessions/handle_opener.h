#pragma once

#include <optional>
#include <string_view>

#include <boost/intrusive/list.hpp>

#include "file_store/cache_owner_format.h"
#include "sessions/handle_closer.h"

namespace godwit::sessions {

struct OpenedFile {
  HandleId handle_id{};
  files::CreateAction action{};
  Version version;
  files::FileInfo info;
  files::AccessMask maximal_access{};
  std::optional<records::LeaseState> lease;  // If OpenOptions requests one, and it is a file.
  std::optional<Duration> durable_timeout;   // If the open has made the handle durable.
  std::uint32_t grant_id = files::kInvalidGrantId;  // See files::CacheOwners::PrepareGrant.
  bool is_persistent = false;
  bool is_reconnected = false;  // It was disconnected, and comes from another session.
};

// The options of an open that only the native protocol has.
struct NativeOpenOptions {
  std::optional<RequestId> request_id;  // For HandleOpener::Cancel.
  bool is_temporary = false;            // The file is delete-pending when the open completes.
};

// Opens files for one session, and grants their leases. As in Windows, a handle keeps the access
// that it was opened with.
class HandleOpener {
 public:
  HandleOpener(SessionState& session, membership::NodeLease& lease, files::FileService& files,
               DurableTable& durable_table, TreeTable& trees, HandleTable& handles,
               RequestWithdrawer& withdrawer, SessionAuditor& auditor, HandleCloser& closer)
      : session_(session),
        lease_(lease),
        files_(files),
        durable_table_(durable_table),
        trees_(trees),
        handles_(handles),
        withdrawer_(withdrawer),
        auditor_(auditor),
        closer_(closer) {}

  // With `is_replayable`, the handle of a file that it creates outlasts the session's end, so that
  // the caller can keep it for a replay.
  Task<Result<OpenedFile>> Open(TreeId tree_id, std::string_view path, files::OpenOptions options,
                                NativeOpenOptions native_options = {}, bool is_replayable = false);
  // Makes an open fail with kCancelled if it has not started, or if it needs a lease break.
  void Cancel(RequestId request_id);
  // Ends each wait for a lease break, so that the session can move. A request whose effect follows
  // its wait fails with kRetry. A deletion keeps waiting, unless `is_urgent`: it then succeeds,
  // although its name remains.
  void InterruptBreakWaits(bool is_urgent);
  void CancelBreakWaits(TreeId tree_id);

 private:
  struct PendingOpen : boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    TreeId tree_id{};
    records::BreakWait* break_wait = nullptr;
    std::optional<RequestId> request_id;
    std::optional<Status> interruption;  // Replaces kCancelled as its status.
  };

  SessionState& session_;
  membership::NodeLease& lease_;
  files::FileService& files_;
  DurableTable& durable_table_;
  TreeTable& trees_;
  HandleTable& handles_;
  RequestWithdrawer& withdrawer_;
  SessionAuditor& auditor_;
  HandleCloser& closer_;
  boost::intrusive::list<PendingOpen, boost::intrusive::constant_time_size<false>> pending_opens_;
};

}  // namespace godwit::sessions
