#include "records/protocol/outbox.h"

namespace godwit::records {

wire::RecordMessage& Outbox::GetMessage(NodeId recipient) {
  for (auto& [node, message] : messages_) {
    if (node == recipient) return message;
  }
  if (messages_.empty()) scheduler_.Post([this] { Flush(); });
  return messages_.emplace_back(recipient, wire::RecordMessage()).second;
}

void Outbox::Flush() {
  for (auto& [recipient, message] : messages_) sender_(recipient, std::move(message));
  messages_.clear();
}

}  // namespace godwit::records
