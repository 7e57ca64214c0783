#include "persistent/submitter.h"

#include "base/check.h"

namespace godwit::persistent {
namespace {

// A message ends with the transaction that reaches this size.
constexpr std::size_t kMessageSize = std::size_t{256} << 10;
// One part of a restore is in flight, so lock traffic waits for at most this many bytes.
constexpr std::size_t kPartSize = std::size_t{128} << 10;

}  // namespace

Task<Status> Submitter::SubmitTransaction(Transaction transaction, std::string_view mutations) {
  const TransactionId id = GetTransactionId(transaction);
  const auto [entry, is_new] = pending_.try_emplace(id);
  if (is_new) {
    entry->second = std::make_shared<PendingTransaction>(std::move(transaction), mutations,
                                                         WaitQueue(scheduler_));
    QueueTransaction(id);
  }
  const std::shared_ptr<PendingTransaction> pending = entry->second;
  while (!pending->status) co_await pending->completion.Wait();
  co_return *pending->status;
}

void Submitter::HandleView() {
  unsent_ids_.clear();
  for (const auto& [id, pending] : pending_) QueueTransaction(id);
}

void Submitter::HandleFetch(const Message::Fetch& fetch) {
  const PendingTransaction& pending = *pending_.at(DecodeTransactionId(fetch.transaction_id()));
  Message reply;
  *reply.mutable_step_done()->mutable_fetched_part() =
      pending.mutations.substr(fetch.offset(), kPartSize);
  messenger_.SendMessage(messenger_.GetView().recovery_master, std::move(reply));
}

void Submitter::HandleAcknowledge(const Message::Acknowledge& acknowledge) {
  for (const Batch::Outcome& outcome : acknowledge.outcomes()) {
    const auto entry = pending_.extract(GetTransactionId(outcome));
    GODWIT_CHECK(entry, "the master acknowledged a transaction that is not pending");
    entry.mapped()->status = Status{outcome.status()};
    entry.mapped()->completion.NotifyAll();
  }
}

// The transactions of one iteration of the event loop share a message.
void Submitter::QueueTransaction(TransactionId id) {
  if (messenger_.GetView().members.empty() || messenger_.GetView().CanEvictedNodeAnswer()) return;
  if (unsent_ids_.empty()) {
    scheduler_.Post([this] { SendQueuedTransactions(); });
  }
  unsent_ids_.push_back(id);
}

void Submitter::SendQueuedTransactions() {
  for (auto id = unsent_ids_.begin(); id != unsent_ids_.end();) {
    Message message;
    for (std::size_t size = 0; id != unsent_ids_.end() && size < kMessageSize; ++id) {
      const Transaction& transaction = pending_.at(*id)->transaction;
      *message.mutable_submit()->add_transactions() = transaction;
      size += transaction.ByteSizeLong();
    }
    messenger_.SendMessage(messenger_.GetView().recovery_master, std::move(message));
  }
  unsent_ids_.clear();
}

}  // namespace godwit::persistent
