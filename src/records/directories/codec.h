#pragma once

#include "godwit/proto/namespace.pb.h"
#include "records/directories/types.h"

namespace godwit::names {

namespace wire = proto::names;

inline void EncodeDirectory(const DirectoryId& directory, wire::Directory& message) {
  message.set_file_system_id(directory.key.file_system_id);
  message.set_inode(directory.key.inode);
  message.set_name_hash(directory.key.name_hash);
  message.set_birth_time(directory.birth_time.time_since_epoch().count());
}

inline DirectoryId DecodeDirectory(const wire::Directory& message) {
  return {{message.inode(), message.file_system_id(), message.name_hash()},
          WallTime(Duration(message.birth_time()))};
}

inline void EncodeValue(Value value, Time now, wire::Value& message) {
  message.set_info(std::move(value.info));
  message.set_permissions(std::move(value.permissions));
  message.set_age(static_cast<std::uint64_t>((now - value.read_time).count()));
}

inline void EncodeEntry(Entry entry, Time now, wire::Entry& message) {
  for (std::string& spelling : entry.spellings) message.add_spellings(std::move(spelling));
  if (entry.value) EncodeValue(*std::move(entry.value), now, *message.mutable_value());
}

inline Value DecodeValue(const wire::Value& message, Time now) {
  return {message.info(), message.permissions(), now - Duration(message.age())};
}

inline Entry DecodeEntry(const wire::Entry& message, Time now) {
  Entry entry{.spellings = {message.spellings().begin(), message.spellings().end()}};
  if (message.has_value()) entry.value = DecodeValue(message.value(), now);
  if (message.has_expired_value()) entry.expired_value = DecodeValue(message.expired_value(), now);
  return entry;
}

// The stamps have no epoch yet.
inline Answer DecodeAnswer(const wire::Reply& reply, Time now) {
  Answer answer{.stamp = {.time = reply.stamp()},
                .first_stamp = {.time = reply.first_stamp()},
                .needs_scan = reply.needs_scan(),
                .is_refresher = reply.is_refresher(),
                .is_provisional = reply.is_provisional(),
                .is_held = reply.is_held(),
                .is_unchanged = reply.is_unchanged(),
                .may_be_empty = reply.may_be_empty(),
                .has_all_spellings = reply.has_all_spellings(),
                .may_be_deleted = reply.may_be_deleted(),
                .is_refused = reply.is_refused(),
                .has_leases = reply.has_leases(),
                .lease_version = LeaseVersion{reply.lease_version()},
                .scan_time = now - Duration(reply.scan_age())};
  for (const std::uint32_t node : reply.holders())
    answer.holders.push_back(static_cast<NodeId>(node));
  if (reply.has_next_key()) answer.next_key = reply.next_key();
  answer.entries.reserve(static_cast<std::size_t>(reply.entries_size()));
  for (const wire::Entry& entry : reply.entries())
    answer.entries.push_back(DecodeEntry(entry, now));
  return answer;
}

}  // namespace godwit::names
