#include "persistent/administration.h"

#include "persistent/validation.h"

namespace godwit::persistent {
namespace {

// A page ends with the entry that reaches this size.
constexpr std::size_t kPageSize = std::size_t{128} << 10;
constexpr std::size_t kNamesPerPage = 1000;
constexpr std::size_t kChunkSize = std::size_t{256} << 10;
constexpr std::size_t kMaxTransferCount = 4;
constexpr Duration kTransferTimeout = 30s;

AdminResult ToAdminResult(const RequestResult<>& result) {
  return result.map([] { return proto::AdminResponse(); });
}

}  // namespace

Task<AdminResult> Administration::ExecuteRequest(const proto::AdminRequest& request) {
  switch (request.body_case()) {
    case proto::AdminRequest::kDatabaseGet:
      co_return co_await GetValue(request.database_get());
    case proto::AdminRequest::kDatabaseList:
      co_return co_await ListEntries(request.database_list());
    case proto::AdminRequest::kDatabaseCommit:
      co_return co_await CommitTransaction(request.database_commit());
    case proto::AdminRequest::kDatabaseNames:
      co_return co_await ListDatabases(request.database_names());
    case proto::AdminRequest::kDatabaseBackup:
      co_return co_await ReadBackupChunk(request.database_backup());
    case proto::AdminRequest::kDatabaseRestore:
      co_return co_await WriteRestoreChunk(request.database_restore());
    default:
      co_return FailRequest(Status::kNotSupported, "the administration request is unknown");
  }
}

Task<AdminResult> Administration::GetValue(const proto::DatabaseGetRequest& request) {
  if (auto name = ValidateDatabaseName(request.database()); !name) co_return Fail(name.error());
  auto value = co_await databases_.ReadValue(request.database(), request.key());
  proto::AdminResponse response;
  proto::DatabaseGetResponse& body = *response.mutable_database_get();
  if (value) body.set_value(std::move(*value));
  co_return response;
}

Task<AdminResult> Administration::ListEntries(const proto::DatabaseListRequest& request) {
  if (auto name = ValidateDatabaseName(request.database()); !name) co_return Fail(name.error());
  co_await databases_.WaitUntilReadable(request.database(), request.prefix());
  std::optional<std::string_view> start_after;
  if (request.has_start_after()) start_after = request.start_after();

  proto::AdminResponse response;
  proto::DatabaseListResponse& page = *response.mutable_database_list();
  std::size_t size = 0;
  const auto add_entry = [&](std::string_view key, const std::string& value) {
    page.set_has_more(size >= kPageSize);
    if (page.has_more()) return false;
    proto::DatabaseEntry& entry = *page.add_entries();
    entry.set_key(std::string(key));
    entry.set_value(value);
    size += GetEntrySize(key, value);
    return true;
  };
  databases_.GetStore().ScanEntries(request.database(), request.prefix(), start_after, add_entry);
  co_return response;
}

Task<AdminResult> Administration::CommitTransaction(const proto::DatabaseCommitRequest& request) {
  if (auto name = ValidateDatabaseName(request.database()); !name) co_return Fail(name.error());
  co_return ToAdminResult(co_await databases_.CommitTransaction(request));
}

Task<AdminResult> Administration::ListDatabases(const proto::DatabaseNamesRequest& request) {
  if (!request.start_after().empty()) {
    if (auto name = ValidateDatabaseName(request.start_after()); !name) {
      co_return Fail(name.error());
    }
  }
  co_await databases_.WaitUntilAllReadable();
  const auto names = databases_.GetStore().ListDatabases(request.start_after(), kNamesPerPage);
  proto::AdminResponse response;
  response.mutable_database_names()->mutable_names()->Assign(names.begin(), names.end());
  response.mutable_database_names()->set_has_more(names.size() == kNamesPerPage);
  co_return response;
}

Task<AdminResult> Administration::ReadBackupChunk(const proto::DatabaseBackupRequest& request) {
  const bool is_first_chunk = request.offset() == 0;
  auto transfer = AccessTransfer(request.transfer_id(), is_first_chunk);
  if (transfer && is_first_chunk) {
    std::string backup = co_await databases_.CreateBackup();
    transfer = AccessTransfer(request.transfer_id(), is_first_chunk);  // It can have expired.
    if (transfer) (*transfer)->data = std::move(backup);
  }
  if (!transfer) co_return Fail(transfer.error());
  const std::string& data = (*transfer)->data;
  if (request.offset() > data.size()) {
    co_return FailRequest(Status::kInvalidParameter, "offset={} is invalid; expected offset <= {}",
                          request.offset(), data.size());
  }
  proto::AdminResponse response;
  proto::BackupChunk& chunk = *response.mutable_database_backup();
  chunk.set_transfer_id(request.transfer_id());
  chunk.set_offset(request.offset());
  chunk.set_data(data.substr(request.offset(), kChunkSize));
  chunk.set_is_last(data.size() - request.offset() <= kChunkSize);
  if (chunk.is_last()) transfers_.erase(request.transfer_id());
  co_return response;
}

Task<AdminResult> Administration::WriteRestoreChunk(const proto::DatabaseRestoreRequest& request) {
  const proto::BackupChunk& chunk = request.chunk();
  const auto transfer = AccessTransfer(chunk.transfer_id(), chunk.offset() == 0);
  if (!transfer) co_return Fail(transfer.error());
  std::string& data = (*transfer)->data;
  if (chunk.offset() != data.size()) {
    co_return FailRequest(Status::kInvalidParameter, "offset={} is invalid; expected offset={}",
                          chunk.offset(), data.size());
  }
  if (data.size() + chunk.data().size() > databases_.GetMaxBackupSize()) {
    transfers_.erase(chunk.transfer_id());
    co_return FailRequest(Status::kInvalidParameter, "the backup file exceeds {} bytes",
                          databases_.GetMaxBackupSize());
  }
  // Growth would copy megabytes on the event loop. Pages that stay unused cost no memory.
  if (!chunk.is_last()) data.reserve(databases_.GetMaxBackupSize());
  data += chunk.data();
  if (!chunk.is_last()) co_return proto::AdminResponse();

  std::string backup = std::move(data);
  transfers_.erase(chunk.transfer_id());
  const RestoreScope scope = request.includes_identities() ? RestoreScope::kAllDatabases
                                                           : RestoreScope::kOrdinaryDatabases;
  co_return ToAdminResult(
      co_await databases_.RestoreBackup(chunk.transfer_id(), std::move(backup), scope));
}

RequestResult<Administration::Transfer*> Administration::AccessTransfer(const std::string& id,
                                                                        bool is_first_chunk) {
  if (auto validated = ValidateTransactionId(id); !validated) return Fail(validated.error());
  if (!transfers_.contains(id)) {
    if (!is_first_chunk) {
      return FailRequest(Status::kFileClosed,
                         "the transfer expired or began on another node; start it again");
    }
    if (transfers_.size() == kMaxTransferCount) {
      return FailRequest(Status::kInsufficientResources,
                         "this node is already transferring {} backups", kMaxTransferCount);
    }
  }
  Transfer& transfer = transfers_.try_emplace(id, scheduler_).first->second;
  transfer.expiry_timer.Start(kTransferTimeout, [this, id] { transfers_.erase(id); });
  return &transfer;
}

}  // namespace godwit::persistent
