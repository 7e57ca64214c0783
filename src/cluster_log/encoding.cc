#include "cluster_log/encoding.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>
#include <xxhash.h>

#include "godwit/proto/log.pb.h"

namespace godwit::cluster_log {
namespace {

std::uint64_t ComputeChecksum(std::string_view body) {
  return XXH3_64bits(body.data(), body.size());
}

void EncodeMember(Member member, proto::LogMember* message) {
  message->set_node_id(ToInteger(member.id));
  message->set_incarnation(ToInteger(member.incarnation));
}

// An ID out of range becomes kMaxNodeCount, which IsValidView rejects.
NodeId DecodeNodeId(std::uint32_t value) {
  return static_cast<NodeId>(std::min<std::size_t>(value, kMaxNodeCount));
}

Member DecodeMember(const proto::LogMember& message) {
  return {DecodeNodeId(message.node_id()), Incarnation{message.incarnation()}};
}

proto::LogEntry StartEntry(StateReference previous_state) {
  proto::LogEntry message;
  message.set_previous_state_index(previous_state.index);
  message.set_previous_generation(ToInteger(previous_state.generation));
  return message;
}

std::string EncodeBatchHeader(StateReference previous_state) {
  proto::LogFile header;
  header.set_previous_state_index(previous_state.index);
  header.set_previous_generation(ToInteger(previous_state.generation));
  header.set_header_checksum(ComputeChecksum(header.SerializeAsString()));
  return header.SerializeAsString();
}

ClusterState DecodeState(LogIndex index, const proto::LogState& message) {
  ClusterState state{.index = index, .cluster_id = message.cluster_id()};
  const proto::LogView& view = message.view();
  state.view.generation = Generation{view.has_generation() ? view.generation() : index};
  state.view.have_evicted_leases_ended = view.have_evicted_leases_ended();
  state.view.cluster_version = ClusterVersion{view.cluster_version()};
  state.view.recovery_master = DecodeNodeId(view.recovery_master());
  const auto decode_with_mounts = [&](const proto::LogMember& encoded) {
    const Member member = DecodeMember(encoded);
    for (const std::string& name : encoded.mounts()) state.view.mounts[member].insert(name);
    return member;
  };
  for (const auto& member : view.members())
    state.view.members.push_back(decode_with_mounts(member));
  for (const auto& member : view.evicted())
    state.view.evicted.push_back(decode_with_mounts(member));
  for (const auto& node : view.modes()) {
    state.view.modes[DecodeNodeId(node.node_id())] = static_cast<NodeMode>(node.mode());
  }
  for (const std::uint32_t id : view.unlinked_node_ids())
    state.view.unlinked_ids.insert(DecodeNodeId(id));
  for (const auto& address : message.addresses()) {
    state.addresses.emplace(address.address(), DecodeMember(address.holder()));
  }
  return state;
}

bool IsValidView(const View& view) {
  std::set<NodeId> ids;
  for (const Member member : view.members) ids.insert(member.id);
  if (!ids.empty() && !ids.contains(view.recovery_master)) return false;
  for (const Member member : view.evicted) ids.insert(member.id);
  return std::ranges::is_sorted(view.members) &&
         ids.size() == view.members.size() + view.evicted.size() &&
         !ids.contains(NodeId{kMaxNodeCount});
}

}  // namespace

StateReference LinkedEntry::GetLatestState() const {
  const auto* state = std::get_if<ClusterState>(&entry.content);
  return state == nullptr ? previous_state : StateReference{state->index, state->view.generation};
}

std::string EncodeFile(std::string body, std::uint32_t format_version) {
  proto::LogFile file;
  file.set_format_version(format_version);
  file.set_checksum(ComputeChecksum(body));
  file.set_body(std::move(body));
  return file.SerializeAsString();
}

Result<std::string, std::string> DecodeFile(const std::string& content) {
  proto::LogFile file;
  if (!file.ParseFromString(content) || file.format_version() == 0) {
    return Fail(std::string("is damaged: it is not a cluster log file"));
  }
  if (file.format_version() > kVersionedStateFormatVersion) {
    return Fail(fmt::format("has format_version={}; this program reads format_version<={}",
                            file.format_version(), kVersionedStateFormatVersion));
  }
  if (const std::uint64_t checksum = ComputeChecksum(file.body()); checksum != file.checksum()) {
    return Fail(
        fmt::format("is damaged: checksum={:016x}, expected {:016x}", checksum, file.checksum()));
  }
  return std::move(*file.mutable_body());
}

std::string EncodeState(StateReference previous_state, const ClusterState& state) {
  proto::LogEntry entry = StartEntry(previous_state);
  proto::LogState& message = *entry.mutable_state();
  message.set_cluster_id(state.cluster_id);
  proto::LogView& view = *message.mutable_view();
  if (state.view.generation != Generation{}) view.set_generation(ToInteger(state.view.generation));
  view.set_have_evicted_leases_ended(state.view.have_evicted_leases_ended);
  view.set_cluster_version(ToInteger(state.view.cluster_version));
  view.set_recovery_master(ToInteger(state.view.recovery_master));
  const auto encode_with_mounts = [&](Member member, proto::LogMember* encoded) {
    EncodeMember(member, encoded);
    for (const std::string& name : state.view.GetMounts(member)) encoded->add_mounts(name);
  };
  for (const Member member : state.view.members) encode_with_mounts(member, view.add_members());
  for (const Member member : state.view.evicted) encode_with_mounts(member, view.add_evicted());
  for (const auto& [id, mode] : state.view.modes) {
    proto::LogNodeMode& node = *view.add_modes();
    node.set_node_id(ToInteger(id));
    node.set_mode(ToInteger(mode));
  }
  for (const NodeId id : state.view.unlinked_ids) view.add_unlinked_node_ids(ToInteger(id));
  for (const auto& [address, holder] : state.addresses) {
    proto::LogAddressHolder& assignment = *message.add_addresses();
    assignment.set_address(address);
    EncodeMember(holder, assignment.mutable_holder());
  }
  return EncodeFile(entry.SerializeAsString(), state.view.cluster_version >= kRelease05Version
                                                   ? kVersionedStateFormatVersion
                                                   : kFormatVersion);
}

std::string EncodeBatch(StateReference previous_state, std::string payload) {
  proto::LogEntry entry = StartEntry(previous_state);
  entry.set_batch(std::move(payload));
  // Concatenated Protocol Buffers parse as one merged message.
  return EncodeBatchHeader(previous_state) + EncodeFile(entry.SerializeAsString());
}

std::optional<StateReference> DecodeBatchHeader(const std::string& header) {
  proto::LogFile file;
  if (!file.ParseFromString(header)) return std::nullopt;
  const StateReference state{file.previous_state_index(), Generation{file.previous_generation()}};
  return header == EncodeBatchHeader(state) ? std::optional(state) : std::nullopt;
}

Result<LinkedEntry, std::string> DecodeEntry(LogIndex index, const std::string& content) {
  const auto body = DecodeFile(content);
  if (!body) return Fail(body.error());
  proto::LogEntry message;
  if (!message.ParseFromString(*body) || !(message.has_state() || message.has_batch()) ||
      message.previous_state_index() >= std::max<LogIndex>(index, 1)) {
    return Fail(fmt::format("is damaged: it is not a valid entry for index={}", index));
  }
  const StateReference previous_state{message.previous_state_index(),
                                      Generation{message.previous_generation()}};
  if (message.has_batch()) {
    return LinkedEntry{{index, Batch{std::move(*message.mutable_batch())}}, previous_state};
  }
  ClusterState state = DecodeState(index, message.state());
  if (!IsValidView(state.view)) return Fail(std::string("is damaged: its view is not valid"));
  return LinkedEntry{{index, std::move(state)}, previous_state};
}

}  // namespace godwit::cluster_log
