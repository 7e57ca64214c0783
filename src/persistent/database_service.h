#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "persistent/coordinator.h"
#include "persistent/error.h"
#include "persistent/participant.h"
#include "persistent/submitter.h"

namespace godwit::persistent {

struct Dependencies {
  Environment environment;
  Storage& storage;
  Storage& unleased_storage;  // Unlike `storage`, it writes before the node has a lease.
  Storage& append_storage;    // For the batches that this node appends as the master.
  membership::NodeLease& lease;
  Replica& replica;
  std::string cluster_directory;
  PeerSender<Message> send;
  // Must end the process: the log is damaged or was rolled back.
  Function<void(std::string reason)> refuse_to_serve;
  Coordinator::MemberEvictor evict_member;
};

enum class RestoreScope : std::uint8_t { kOrdinaryDatabases, kAllDatabases };

// One node's access to the fully replicated databases. Commits and reads are linearizable. Reads
// take no message. Both wait while the node is catching up or has no lease, and commits also while
// an evicted node is not declared dead.
class DatabaseService {
 public:
  DatabaseService(Dependencies dependencies, const Options& options);

  // Commits wait for a member that catches up, so a node awaits this before it asks for admission.
  Task<> WaitUntilLoaded() { return participant_.WaitUntilLoaded(); }

  void HandleView(const cluster_log::View& view);
  void HandleMessage(NodeId sender, const Message& message);

  // Succeeds once the transaction is durable and every member has applied it. After an error it has
  // had no effect. A repeated `transaction_id` gets the first outcome.
  //
  // A *guard* is a condition on the members' own state. Each checks it while its reads of the
  // changed keys already wait for the outcome, which is kRetry unless it holds at all of them.
  Task<RequestResult<>> CommitTransaction(proto::DatabaseCommitRequest commit,
                                          std::uint64_t guard_id = 0);
  void SetGuardCheck(Participant::GuardCheck check) {
    participant_.SetGuardCheck(std::move(check));
  }

  Task<std::optional<std::string>> ReadValue(std::string_view database, std::string_view key);

  // Returns once GetStore() has every change to the keys with `prefix` that was committed before
  // the call.
  Task<> WaitUntilReadable(std::string_view database, std::string_view prefix);
  Task<> WaitUntilAllReadable();

  NodeId GetNodeId() const { return environment_.self.id; }
  // Changes by whole batches, and only while the calling task is suspended.
  const Store& GetStore() const { return participant_.GetStore(); }

  // Changes before a change of kRevisionKey can be visible on any node.
  std::uint64_t GetReservedVersion() const { return participant_.GetReservedVersion(); }
  // `handler` runs when GetStore() has such a change, before it is acknowledged.
  void SetReservedChangeHandler(Callback handler) {
    participant_.SetReservedChangeHandler(std::move(handler));
  }

  // See ReplicaCache::FlushBatches.
  void FlushReplica(Callback completion) { replica_.FlushBatches(std::move(completion)); }

  // Returns a consistent copy of all databases, as the contents of a file.
  Task<std::string> CreateBackup();
  // Replaces the databases in `scope` in one transaction.
  Task<RequestResult<>> RestoreBackup(std::string transaction_id, std::string backup,
                                      RestoreScope scope);
  std::size_t GetMaxBackupSize() const { return 2 * options_.max_data_size; }

 private:
  Task<RequestResult<>> SubmitTransaction(Transaction transaction, std::string_view mutations = {});

  Environment environment_;
  Storage& storage_;
  const Options options_;
  Messenger messenger_;
  LogReader log_;
  ReplicaCache replica_;
  Participant participant_;
  Coordinator coordinator_;
  Submitter submitter_;
};

}  // namespace godwit::persistent
