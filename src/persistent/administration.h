#pragma once

#include <map>
#include <string>

#include "effects/scheduler.h"
#include "godwit/proto/admin.pb.h"
#include "persistent/database_service.h"

namespace godwit::persistent {

using AdminResult = RequestResult<proto::AdminResponse>;

// Serves the `database_*` requests of admin.proto. Only a backup or a restore reaches the reserved
// database.
class Administration {
 public:
  Administration(Scheduler& scheduler, DatabaseService& databases)
      : scheduler_(scheduler), databases_(databases) {}

  // Fails with kNotSupported for any other request. The caller has authorized the user.
  Task<AdminResult> ExecuteRequest(const proto::AdminRequest& request);

 private:
  // A backup file that a client is downloading or uploading.
  struct Transfer {
    explicit Transfer(Scheduler& scheduler) : expiry_timer(scheduler) {}

    std::string data;
    Timer expiry_timer;
  };

  Task<AdminResult> GetValue(const proto::DatabaseGetRequest& request);
  Task<AdminResult> ListEntries(const proto::DatabaseListRequest& request);
  Task<AdminResult> CommitTransaction(const proto::DatabaseCommitRequest& request);
  Task<AdminResult> ListDatabases(const proto::DatabaseNamesRequest& request);
  Task<AdminResult> ReadBackupChunk(const proto::DatabaseBackupRequest& request);
  Task<AdminResult> WriteRestoreChunk(const proto::DatabaseRestoreRequest& request);
  // Creates the transfer if `is_first_chunk`, and postpones its expiry.
  RequestResult<Transfer*> AccessTransfer(const std::string& id, bool is_first_chunk);

  Scheduler& scheduler_;
  DatabaseService& databases_;
  std::map<std::string, Transfer> transfers_;
};

}  // namespace godwit::persistent
