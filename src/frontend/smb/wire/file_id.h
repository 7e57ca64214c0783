#pragma once

// The encoding of a FileId. Its persistent half is the handle's ID, and its volatile half binds it
// to one session.

#include <optional>

#include "file_store/cache_owner_format.h"
#include "file_store/types.h"
#include "frontend/smb/wire/messages.h"
#include "sessions/ids.h"

namespace godwit::frontend::smb {

// What the FileId of a Linux client's handle carries in addition. Its reconnection presents these
// values even if no node knows the handle any more; see linux_client/linux_opens.h.
struct HandleTags {
  std::uint32_t grant_id = files::kNoGrantId;  // See files::CacheOwner.
  std::uint32_t identity_tag = 0;              // See HashFileIdentity.
  bool can_write = false;
};

// With this bit in the persistent ID, which no handle ID has, the volatile ID consists of the grant
// ID, the identity tag, `can_write` and the session check, from the highest bit down.
inline constexpr std::uint64_t kTaggedIdFlag = std::uint64_t{1} << 63;
inline constexpr int kGrantIdShift = 64 - files::kGrantIdBitCount;
inline constexpr int kCanWriteShift = 16;
inline constexpr int kIdentityTagShift = kCanWriteShift + 1;
inline constexpr std::uint32_t kIdentityTagMask = (1U << (kGrantIdShift - kIdentityTagShift)) - 1;

// Clients keep the result across upgrades, so the hash is fixed.
inline std::uint32_t HashFileIdentity(const files::FileInfo& file) {
  constexpr std::uint64_t kMultiplier = 0x9E3779B97F4A7C15;
  const std::uint64_t hash = (file.file_id ^ file.generation * kMultiplier) * kMultiplier;
  return static_cast<std::uint32_t>((hash ^ hash >> 32) * kMultiplier >> 32) & kIdentityTagMask;
}

inline sessions::HandleId GetHandleId(const FileId& file_id) {
  return sessions::HandleId{file_id.persistent_id & ~kTaggedIdFlag};
}

inline std::uint64_t GetSessionCheckMask(std::uint64_t persistent_id) {
  return (persistent_id & kTaggedIdFlag) != 0 ? (1U << kCanWriteShift) - 1 : UINT32_MAX;
}

inline FileId EncodeFileId(sessions::HandleId handle_id, std::uint64_t session_id,
                           const std::optional<HandleTags>& tags) {
  const std::uint64_t persistent_id = ToInteger(handle_id) | (tags ? kTaggedIdFlag : 0);
  std::uint64_t volatile_id = (persistent_id ^ session_id) & GetSessionCheckMask(persistent_id);
  if (tags) {
    volatile_id |= std::uint64_t{tags->grant_id} << kGrantIdShift |
                   std::uint64_t{tags->identity_tag} << kIdentityTagShift |
                   std::uint64_t{tags->can_write} << kCanWriteShift;
  }
  return {persistent_id, volatile_id};
}

inline bool IsFileIdOfSession(const FileId& file_id, std::uint64_t session_id) {
  return ((file_id.persistent_id ^ file_id.volatile_id ^ session_id) &
          GetSessionCheckMask(file_id.persistent_id)) == 0;
}

inline std::optional<HandleTags> DecodeHandleTags(const FileId& file_id) {
  if ((file_id.persistent_id & kTaggedIdFlag) == 0) return std::nullopt;
  const std::uint64_t volatile_id = file_id.volatile_id;
  return HandleTags{static_cast<std::uint32_t>(volatile_id >> kGrantIdShift),
                    static_cast<std::uint32_t>(volatile_id >> kIdentityTagShift) & kIdentityTagMask,
                    (volatile_id >> kCanWriteShift & 1) != 0};
}

}  // namespace godwit::frontend::smb
