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

inline Entry DecodeEntry(const wire::Entry& message, Time now) {
  Entry entry{.spellings = {message.spellings().begin(), message.spellings().end()}};
  if (message.has_value()) {
    const wire::Value& value = message.value();
    entry.value = {value.info(), value.permissions(), now - Duration(value.age())};
  }
  return entry;
}

}  // namespace godwit::names
