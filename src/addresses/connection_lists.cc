#include "addresses/connection_lists.h"

#include <utility>

namespace godwit::addresses {
namespace {

using ConnectionMessage = proto::AddressConnections::Connection;

void EncodeDifference(const TcpConnections& included, const TcpConnections& excluded,
                      google::protobuf::RepeatedPtrField<ConnectionMessage>& messages) {
  for (const TcpConnection& connection : included) {
    if (excluded.contains(connection)) continue;
    ConnectionMessage& message = *messages.Add();
    message.set_local_port(connection.local_port);
    message.set_remote_endpoint(connection.remote_endpoint);
  }
}

TcpConnection DecodeConnection(const ConnectionMessage& message) {
  return {static_cast<std::uint16_t>(message.local_port()), message.remote_endpoint()};
}

}  // namespace

std::optional<proto::AddressConnections> ConnectionLists::BuildUpdate(const std::string& address,
                                                                      TcpConnections connections) {
  const auto [entry, is_first] = sent_lists_.try_emplace(address);
  TcpConnections& sent = entry->second;
  if (!is_first && sent == connections) return std::nullopt;
  proto::AddressConnections update;
  update.set_address(address);
  update.set_replaces_list(is_first);
  EncodeDifference(connections, sent, *update.mutable_added());
  EncodeDifference(sent, connections, *update.mutable_removed());
  sent = std::move(connections);
  return update;
}

proto::AddressConnections ConnectionLists::BuildAddition(const std::string& address,
                                                         const TcpConnection& connection) {
  if (sent_lists_.contains(address)) sent_lists_[address].insert(connection);
  proto::AddressConnections update;
  update.set_address(address);
  EncodeDifference({connection}, {}, *update.mutable_added());
  return update;
}

void ConnectionLists::ApplyUpdate(const proto::AddressConnections& update) {
  TcpConnections& connections = received_lists_[update.address()];
  if (update.replaces_list()) connections.clear();
  for (const auto& message : update.added()) connections.insert(DecodeConnection(message));
  for (const auto& message : update.removed()) connections.erase(DecodeConnection(message));
}

proto::AddressConnections ConnectionLists::BuildReceivedList(const std::string& address) {
  proto::AddressConnections update;
  update.set_address(address);
  EncodeDifference(received_lists_[address], {}, *update.mutable_added());
  return update;
}

void ConnectionLists::RetainSentList(const std::string& address) {
  received_lists_[address].merge(sent_lists_[address]);
  sent_lists_.erase(address);
}

TcpConnections ConnectionLists::TakeReceivedList(const std::string& address) {
  sent_lists_.erase(address);
  return std::exchange(received_lists_[address], {});
}

}  // namespace godwit::addresses
