#pragma once

// The encoding of a FileId. Its persistent half is the handle's ID, and its volatile half binds it
// to one session.

#include <optional>

#include "file_store/types.h"
#include "frontend/smb/wire/messages.h"
#include "sessions/continuity/cache_tag.h"
#include "sessions/ids.h"

namespace godwit::frontend::smb {

// What the FileId of a Linux client's handle carries in addition. Its reconnection presents these
// values even if no node knows the handle any more, and they restrict the open that follows.
struct HandleTags {
  std::uint32_t cache_tag = sessions::kNoWriteCachingTag;  // See sessions/durable/cache_tag.h.
  std::optional<std::uint32_t> identity_tag;               // See HashFileIdentity.
  bool can_write = false;
};

// With this bit in the persistent ID, which no handle ID has, the volatile ID consists of the cache
// tag, the identity tag, `can_write` and the session check, from the highest bit down.
inline constexpr std::uint64_t kTaggedIdFlag = std::uint64_t{1} << 63;
inline constexpr int kCacheTagShift = 64 - sessions::kCacheTagBitCount;
inline constexpr int kCanWriteShift = 16;
inline constexpr int kIdentityTagShift = kCanWriteShift + 1;
inline constexpr std::uint32_t kIdentityTagMask = (1U << (kCacheTagShift - kIdentityTagShift)) - 1;

// Clients keep the result across upgrades, so the hash is fixed.
inline std::uint32_t HashFileIdentity(const files::FileInfo& file) {
  return sessions::HashIntegers({file.file_id}) & kIdentityTagMask;
}

inline sessions::HandleId GetHandleId(const FileId& file_id) {
  return sessions::HandleId{file_id.persistent_id & ~kTaggedIdFlag};
}

inline std::uint64_t GetSessionCheckMask(std::uint64_t persistent_id) {
  return (persistent_id & kTaggedIdFlag) != 0 ? (1U << kCanWriteShift) - 1 : UINT32_MAX;
}

// Requires: `tags` has an identity tag, if it is present.
inline FileId EncodeFileId(sessions::HandleId handle_id, std::uint64_t session_id,
                           const std::optional<HandleTags>& tags) {
  const std::uint64_t persistent_id = ToInteger(handle_id) | (tags ? kTaggedIdFlag : 0);
  std::uint64_t volatile_id = (persistent_id ^ session_id) & GetSessionCheckMask(persistent_id);
  if (tags) {
    volatile_id |= std::uint64_t{tags->cache_tag} << kCacheTagShift |
                   std::uint64_t{*tags->identity_tag} << kIdentityTagShift |
                   std::uint64_t{tags->can_write} << kCanWriteShift;
  }
  return {persistent_id, volatile_id};
}

inline bool IsFileIdOfSession(const FileId& file_id, std::uint64_t session_id) {
  return ((file_id.persistent_id ^ file_id.volatile_id ^ session_id) &
          GetSessionCheckMask(file_id.persistent_id)) == 0;
}

inline HandleTags DecodeHandleTags(const FileId& file_id) {
  const std::uint64_t volatile_id = file_id.volatile_id;
  if ((file_id.persistent_id & kTaggedIdFlag) != 0) {
    return {static_cast<std::uint32_t>(volatile_id >> kCacheTagShift),
            static_cast<std::uint32_t>(volatile_id >> kIdentityTagShift) & kIdentityTagMask,
            (volatile_id >> kCanWriteShift & 1) != 0};
  }
  // Only release 0.2.0 has set the upper half without the flag.
  const bool is_unknown = volatile_id > UINT32_MAX;
  return {.cache_tag = is_unknown ? sessions::kUnknownStateTag : sessions::kNoWriteCachingTag,
          .can_write = true};
}

}  // namespace godwit::frontend::smb
