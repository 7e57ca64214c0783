#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "effects/wait_queue.h"
#include "persistent/context.h"

namespace godwit::persistent {

// Sends this node's transactions to the master, and again in each settled view until they are
// acknowledged.
class Submitter {
 public:
  explicit Submitter(Context& context) : context_(context) {}

  // Returns the transaction's outcome. Concurrent calls with one ID share it.
  Task<Status> SubmitTransaction(Transaction transaction);

  void HandleView();
  // Takes a message of the current generation.
  void HandleAcknowledge(const Message::Acknowledge& acknowledge);

 private:
  struct PendingTransaction {
    Transaction transaction;
    WaitQueue completion;
    std::optional<Status> status;
  };

  void QueueTransaction(TransactionId id);
  void SendQueuedTransactions();

  Context& context_;
  std::map<TransactionId, std::shared_ptr<PendingTransaction>> pending_;
  std::vector<TransactionId> unsent_ids_;
};

}  // namespace godwit::persistent
