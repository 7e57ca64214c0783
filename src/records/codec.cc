#include "records/codec.h"

#include <array>
#include <bit>

namespace godwit::records {
namespace {

using ScopeFlags = std::array<std::uint8_t, 8>;

template <typename Message>
void EncodeScopeFields(const locking::Scope& scope, Message& message) {
  message.set_flags(std::bit_cast<std::uint64_t>(ScopeFlags{
      ToInteger(scope.mode.access), ToInteger(scope.mode.share), std::uint8_t{scope.has_open},
      std::uint8_t{scope.has_link_state}, ToInteger(scope.caching), scope.unlimited_modes}));
  for (const locking::RangeLock lock : scope.ranges) {
    Encode(locking::RangeEntry{.lock = lock}, *message.add_ranges());
  }
}

template <typename Message>
locking::Scope DecodeScopeFields(const Message& message) {
  const auto flags = std::bit_cast<ScopeFlags>(message.flags());
  locking::Scope scope{.mode = {locking::Access{flags[0]}, locking::Access{flags[1]}},
                       .has_open = flags[2] != 0,
                       .has_link_state = flags[3] != 0,
                       .caching = locking::Caching{flags[4]},
                       .unlimited_modes = flags[5]};
  for (const wire::RangeEntry& entry : message.ranges()) scope.ranges.push_back(Decode(entry).lock);
  return scope;
}

}  // namespace

void Encode(const RecordKey& key, wire::RecordKey& message) {
  message.set_inode(key.inode);
  message.set_file_system_id(key.file_system_id);
  message.set_name_hash(key.name_hash);
}

RecordKey Decode(const wire::RecordKey& message) {
  return {message.inode(), message.file_system_id(), message.name_hash()};
}

void Encode(const Version& version, wire::Version& message) {
  message.set_generation(ToInteger(version.generation));
  message.set_sequence_number(ToInteger(version.sequence_number));
}

Version Decode(const wire::Version& message) {
  return {Generation{message.generation()}, SequenceNumber{message.sequence_number()}};
}

void Encode(const locking::LinkName& name, wire::LinkName& message) {
  message.set_hash(ToInteger(name.hash));
  message.set_path(name.path);
  message.set_parent_inode(name.parent_inode);
  message.mutable_ancestors()->Assign(name.ancestors.begin(), name.ancestors.end());
}

locking::LinkName Decode(const wire::LinkName& message) {
  return {locking::NameHash{message.hash()},
          message.path(),
          message.parent_inode(),
          {message.ancestors().begin(), message.ancestors().end()}};
}

void Encode(const locking::LinkState& link, wire::LinkState& message) {
  message.set_id(ToInteger(link.id));
  message.set_original_name(ToInteger(link.original_name));
  Encode(link.version, *message.mutable_version());
  message.set_is_delete_pending(link.is_delete_pending);
  EncodeAll(link.names, *message.mutable_names());
  message.set_removal_target(link.removal_target);
  Encode(link.deletion_version, *message.mutable_deletion_version());
}

locking::LinkState Decode(const wire::LinkState& message) {
  return {.id = locking::LinkId{message.id()},
          .original_name = locking::NameHash{message.original_name()},
          .version = Decode(message.version()),
          .is_delete_pending = message.is_delete_pending(),
          .names = DecodeAll(message.names()),
          .removal_target = message.removal_target(),
          .deletion_version = Decode(message.deletion_version())};
}

void Encode(const locking::OpenEntry& entry, wire::OpenEntry& message) {
  message.set_id(ToInteger(entry.id));
  message.set_link(ToInteger(entry.link));
  EncodeShareMode(entry.mode, message);
  message.set_state(ToInteger(entry.state));
  message.set_caching(ToInteger(entry.caching));
}

locking::OpenEntry Decode(const wire::OpenEntry& message) {
  return {.id = locking::EntryId{message.id()},
          .link = locking::LinkId{message.link()},
          .mode = DecodeShareMode(message),
          .state = static_cast<locking::OpenState>(message.state()),
          .caching = static_cast<locking::Caching>(message.caching())};
}

void Encode(const locking::RangeEntry& entry, wire::RangeEntry& message) {
  message.set_id(ToInteger(entry.id));
  message.set_owner(ToInteger(entry.owner));
  message.set_offset(entry.lock.range.offset);
  message.set_length(entry.lock.range.length);
  message.set_mode(ToInteger(entry.lock.mode));
}

locking::RangeEntry Decode(const wire::RangeEntry& message) {
  return {.id = locking::EntryId{message.id()},
          .owner = locking::EntryId{message.owner()},
          .lock = {{message.offset(), message.length()},
                   static_cast<locking::RangeMode>(message.mode())}};
}

void Encode(std::span<const locking::RangeEntry> entries, wire::RangeList& message) {
  for (const locking::RangeEntry& entry : entries) {
    message.add_ids(ToInteger(entry.id));
    message.add_owners(ToInteger(entry.owner));
    message.add_offsets(entry.lock.range.offset);
    message.add_lengths(entry.lock.range.length);
    message.add_modes(ToInteger(entry.lock.mode));
    message.add_sessions(ToInteger(entry.session));
    message.add_grant_generations(ToInteger(entry.grant_version.generation));
    message.add_grant_sequence_numbers(ToInteger(entry.grant_version.sequence_number));
  }
}

std::vector<locking::RangeEntry> Decode(const wire::RangeList& message) {
  std::vector<locking::RangeEntry> entries;
  entries.reserve(message.ids_size());
  for (int index = 0; index < message.ids_size(); ++index) {
    entries.push_back({.id = locking::EntryId{message.ids(index)},
                       .owner = locking::EntryId{message.owners(index)},
                       .lock = {{message.offsets(index), message.lengths(index)},
                                static_cast<locking::RangeMode>(message.modes(index))},
                       .session = SessionId{message.sessions(index)},
                       .grant_version = {Generation{message.grant_generations(index)},
                                         SequenceNumber{message.grant_sequence_numbers(index)}}});
  }
  return entries;
}

void Encode(const locking::RangeRequest& request, wire::RangeRequest& message) {
  for (std::size_t index = 0; index < request.locks.size(); ++index) {
    Encode(request.GetEntry(index), *message.add_entries());
  }
  message.set_is_blocking(request.is_blocking);
  message.set_session(ToInteger(request.session));
  if (request.version != Version{}) Encode(request.version, *message.mutable_version());
}

locking::RangeRequest Decode(const wire::RangeRequest& message) {
  const locking::RangeEntry first = Decode(message.entries(0));
  locking::RangeRequest request{.id = first.id,
                                .owner = first.owner,
                                .is_blocking = message.is_blocking(),
                                .session = SessionId{message.session()},
                                .version = Decode(message.version())};
  request.locks.reserve(message.entries_size());
  for (const wire::RangeEntry& entry : message.entries()) {
    request.locks.push_back(Decode(entry).lock);
  }
  return request;
}

void Encode(const locking::TableContents& contents, wire::TableContents& message) {
  EncodeAll(contents.opens, *message.mutable_opens());
  EncodeAll(contents.links, *message.mutable_links());
  if (!contents.ranges.empty()) Encode(contents.ranges, *message.mutable_ranges());
  EncodeAll(contents.waiters, *message.mutable_waiters());
  message.set_deletion_request(ToInteger(contents.deletion_request));
}

locking::TableContents Decode(const wire::TableContents& message) {
  return {.opens = DecodeAll(message.opens()),
          .links = DecodeAll(message.links()),
          .ranges = Decode(message.ranges()),
          .waiters = DecodeAll(message.waiters()),
          .deletion_request = locking::EntryId{message.deletion_request()}};
}

void Encode(const locking::Resolution& resolution, wire::Resolution& message) {
  message.set_id(ToInteger(resolution.id));
  message.set_is_granted(resolution.is_granted);
  EncodeBlocker(resolution.blocker, message);
  EncodeSuccessors(resolution.successors, message);
}

locking::Resolution Decode(const wire::Resolution& message) {
  return {locking::EntryId{message.id()}, message.is_granted(), DecodeBlocker(message),
          DecodeSuccessors(message)};
}

void Encode(const locking::DelegationScope& scope, wire::Delegation& message) {
  if (const auto* open = std::get_if<locking::OpenScope>(&scope)) {
    message.mutable_open()->set_name(ToInteger(open->name));
    EncodeShareMode(open->mode, *message.mutable_open());
  } else {
    Encode({.lock = std::get<locking::RangeLock>(scope)}, *message.mutable_range());
  }
}

locking::DelegationScope Decode(const wire::Delegation& message) {
  if (message.has_range()) return Decode(message.range()).lock;
  return locking::OpenScope{locking::NameHash{message.open().name()},
                            DecodeShareMode(message.open())};
}

void Encode(const locking::Scope& scope, wire::Scope& message) {
  EncodeScopeFields(scope, message);
}

locking::Scope Decode(const wire::Scope& message) { return DecodeScopeFields(message); }

void Encode(const RecordKey& key, const locking::Scope& scope, wire::KeyScope& message) {
  message.set_inode(key.inode);
  message.set_file_system_id(key.file_system_id);
  message.set_name_hash(key.name_hash);
  EncodeScopeFields(scope, message);
}

RecordKey DecodeKey(const wire::KeyScope& message) {
  return {message.inode(), message.file_system_id(), message.name_hash()};
}

locking::Scope DecodeScope(const wire::KeyScope& message) { return DecodeScopeFields(message); }

}  // namespace godwit::records
