#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "effects/wait_queue.h"
#include "persistent/batch.h"
#include "persistent/messenger.h"

namespace godwit::persistent {

// Sends this node's transactions to the master, and again in each settled view until they are
// acknowledged.
class Submitter {
 public:
  Submitter(Scheduler& scheduler, Messenger& messenger)
      : scheduler_(scheduler), messenger_(messenger) {}

  // Returns the transaction's outcome. Concurrent calls with one ID share it. `mutations` are those
  // of a restore.
  Task<Status> SubmitTransaction(Transaction transaction, std::string_view mutations);

  void HandleView();
  // These take messages of the current generation.
  void HandleFetch(const Message::Fetch& fetch);
  void HandleAcknowledge(const Message::Acknowledge& acknowledge);

 private:
  struct PendingTransaction {
    Transaction transaction;
    std::string_view mutations;
    WaitQueue completion;
    std::optional<Status> status;
  };

  void QueueTransaction(TransactionId id);
  void SendQueuedTransactions();

  Scheduler& scheduler_;
  Messenger& messenger_;
  std::map<TransactionId, std::shared_ptr<PendingTransaction>> pending_;
  std::vector<TransactionId> unsent_ids_;
};

}  // namespace godwit::persistent
