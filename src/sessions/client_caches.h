#pragma once

#include <optional>
#include <string_view>

#include "sessions/handle_opener.h"

namespace godwit::sessions {

// What the path of a Linux client's lost handle has now.
struct LostFile {
  files::FileInfo info;
  records::LostCache lost_cache{};
};

// Tracks what the client of one session has cached under its leases.
class ClientCaches {
 public:
  ClientCaches(files::FileService& files, DurableTable& durable_table, HandleTable& handles,
               HandleOpener& opener, HandleCloser& closer)
      : files_(files),
        durable_table_(durable_table),
        handles_(handles),
        opener_(opener),
        closer_(closer) {}

  // See records::LeaseTable::Acknowledge. The second is for an oplock.
  Result<records::Caching> AcknowledgeBreak(const records::LeaseKey& key,
                                            records::Caching retained);
  Result<records::Caching> AcknowledgeBreak(HandleId handle_id, records::Caching retained);
  // One of these directly precedes each acknowledgement.
  Task<> PrepareAcknowledgement(records::LeaseKey key, records::Caching retained);
  Task<> PrepareAcknowledgement(HandleId handle_id, records::Caching retained);
  // Sends the breaks again that a lost connection may not have delivered.
  void RepeatBreaks();

  // The following are for a Linux client; see files::CacheOwners.

  // `key` is present if the lost handle had write access.
  Task<Result<LostFile>> InspectLostFile(TreeId tree_id, std::string_view path,
                                         std::optional<files::VersionTime> version_time,
                                         std::optional<records::LeaseKey> key,
                                         std::uint32_t grant_id);
  // Returns true if a lease of this node accounts for all that the client has cached under `key`.
  bool KnowsCache(const records::LeaseKey& key) const;
  // AcknowledgeBreak, which also records the end of write caching in the file.
  Task<Result<records::Caching>> AcknowledgeFlush(records::LeaseKey key, records::Caching retained);
  // Precedes the client's close.
  Task<> RemoveCacheOwner(HandleId handle_id);
  // For the replacement of a lost handle that had `grant_id`.
  Task<bool> HasOnlyOwnLocks(HandleId handle_id, std::uint32_t grant_id);
  // Precedes a read of pages that a program may map, so that the next change by another client
  // sends a break even without caching.
  Task<> WatchChanges(HandleId handle_id);

  records::LeaseTable& GetLeases() const;

 private:
  files::FileService& files_;
  DurableTable& durable_table_;
  HandleTable& handles_;
  HandleOpener& opener_;
  HandleCloser& closer_;
};

}  // namespace godwit::sessions
