#include "persistent/database_service.h"

#include "persistent/backup.h"
#include "persistent/free_in_job.h"
#include "persistent/validation.h"

namespace godwit::persistent {

DatabaseService::DatabaseService(Dependencies dependencies, const Options& options)
    : environment_(dependencies.environment),
      storage_(dependencies.storage),
      options_(options),
      messenger_(std::move(dependencies.send)),
      log_(environment_, storage_, dependencies.cluster_directory,
           std::move(dependencies.refuse_to_serve)),
      replica_(environment_, storage_, dependencies.unleased_storage, log_, dependencies.replica,
               options),
      participant_(environment_, storage_, dependencies.lease, messenger_, log_, replica_),
      coordinator_(environment_, storage_, dependencies.append_storage, dependencies.lease,
                   messenger_, participant_, dependencies.cluster_directory, options,
                   std::move(dependencies.evict_member)),
      submitter_(environment_.scheduler, messenger_) {}

void DatabaseService::HandleView(const cluster_log::View& view) {
  messenger_.SetView(view);
  participant_.HandleView();
  coordinator_.HandleView();
  submitter_.HandleView();
}

void DatabaseService::HandleMessage(NodeId sender, const Message& message) {
  if (Generation{message.generation()} != messenger_.GetView().generation) {
    environment_.counters.Increment("persistent.stale_message_dropped");
  } else if (message.has_submit()) {
    coordinator_.HandleSubmit(sender, message.submit());
  } else if (message.has_step_done()) {
    coordinator_.HandleStepDone(sender, message.step_done());
  } else if (message.has_fetch()) {
    submitter_.HandleFetch(message.fetch());
  } else if (message.has_acknowledge()) {
    submitter_.HandleAcknowledge(message.acknowledge());
  } else {
    participant_.HandleStep(message);
  }
}

Task<RequestResult<>> DatabaseService::CommitTransaction(proto::DatabaseCommitRequest commit,
                                                         std::uint64_t guard_id) {
  if (auto validated = ValidateCommit(commit); !validated) co_return validated;
  Transaction transaction;
  *transaction.mutable_commit() = std::move(commit);
  transaction.set_guard_id(guard_id);
  co_return co_await SubmitTransaction(std::move(transaction));
}

Task<std::optional<std::string>> DatabaseService::ReadValue(std::string_view database,
                                                            std::string_view key) {
  const std::string stored_key = BuildStoredKey(database, key);
  co_await participant_.WaitUntilReadable(stored_key, Participant::Match::kExact);
  const std::string* value = GetStore().FindValue(stored_key);
  co_return value == nullptr ? std::nullopt : std::optional(*value);
}

Task<> DatabaseService::WaitUntilReadable(std::string_view database, std::string_view prefix) {
  return participant_.WaitUntilReadable(BuildStoredKey(database, prefix),
                                        Participant::Match::kPrefix);
}

Task<> DatabaseService::WaitUntilAllReadable() {
  return participant_.WaitUntilReadable("", Participant::Match::kPrefix);
}

Task<std::string> DatabaseService::CreateBackup() {
  co_await WaitUntilAllReadable();
  co_return (co_await participant_.SerializeStore(EncodeBackup)).data;
}

Task<RequestResult<>> DatabaseService::RestoreBackup(std::string transaction_id, std::string backup,
                                                     RestoreScope scope) {
  if (auto validated = ValidateTransactionId(transaction_id); !validated) co_return validated;
  const std::string first_key(scope == RestoreScope::kAllDatabases ? "" : kFirstOrdinaryKey);
  auto mutations = co_await storage_.Run([&](FileSystem& /*file_system*/) {
    return ExtractMutations(std::exchange(backup, {}), first_key);
  });
  if (!mutations) co_return Fail(mutations.error());
  Transaction transaction;
  transaction.mutable_commit()->set_transaction_id(std::move(transaction_id));
  transaction.mutable_restore()->set_erase_from(first_key);
  transaction.mutable_restore()->set_mutations_size(mutations->size());
  const RequestResult<> result = co_await SubmitTransaction(std::move(transaction), *mutations);
  co_await FreeInJob(storage_, std::move(*mutations));
  co_return result;
}

Task<RequestResult<>> DatabaseService::SubmitTransaction(Transaction transaction,
                                                         std::string_view mutations) {
  const Status status = co_await submitter_.SubmitTransaction(std::move(transaction), mutations);
  switch (status) {
    case Status::kSuccess:
      co_return {};
    case Status::kCompareFailed:
      co_return FailRequest(status, "a comparison failed; nothing was changed");
    case Status::kRetry:
      co_return FailRequest(status, "a node's state has changed meanwhile; nothing was changed");
    case Status::kInsufficientResources:
      co_return FailRequest(status, "the databases would exceed {} bytes; nothing was changed",
                            options_.max_data_size);
    case Status::kNotSupported:
      co_return FailRequest(status,
                            "a node has failed and is not fenced; nothing was restored. "
                            "Repeat the restore when `godwit status` shows it as dead");
    case Status::kDiskFull:
      co_return FailRequest(status, "the storage of the cluster log is full; nothing was changed");
    default:
      co_return FailRequest(status, "the cluster log cannot be written; nothing was changed");
  }
}

}  // namespace godwit::persistent
