#include "records/directories/outbox.h"

namespace godwit::names {

wire::NamesMessage& Outbox::GetMessage(NodeId recipient) {
  for (auto& [node, message] : messages_) {
    if (node == recipient) return *message;
  }
  if (!std::exchange(is_flush_pending_, true)) scheduler_.Post([this] { tasks_.Spawn(Flush()); });
  wire::NamesMessage* const message =
      recipient == self_ ? &(own_message_ = {})
                         : google::protobuf::Arena::CreateMessage<wire::NamesMessage>(&arena_);
  messages_.emplace_back(recipient, message);
  return *message;
}

wire::Request& Outbox::AddRequest(const DirectoryId& directory, std::string_view key) {
  return AddRequest(GetMessage(buckets_.GetMaster(directory.key)), directory, key);
}

wire::Request& Outbox::AddRequest(Report& report, const DirectoryId& directory,
                                  std::string_view key) const {
  return AddRequest(report[buckets_.GetMaster(directory.key)], directory, key);
}

wire::Request& Outbox::AddRequest(wire::NamesMessage& message, const DirectoryId& directory,
                                  std::string_view key) const {
  wire::Request& request = *message.add_requests();
  request.set_epoch(ToInteger(buckets_.GetEpoch()));
  EncodeDirectory(directory, *request.mutable_directory());
  request.set_key(std::string(key));
  return request;
}

void Outbox::DiscardMessage(NodeId recipient) {
  std::erase_if(messages_, [recipient](const auto& entry) { return entry.first == recipient; });
}

Task<> Outbox::Flush() {
  if (!lease_.HasTimeLeft()) co_await lease_.WaitForTimeLeft();
  is_flush_pending_ = false;
  for (auto& [recipient, message] : messages_) sender_(recipient, std::move(*message));
  messages_.clear();
  arena_.Reset();
}

}  // namespace godwit::names
