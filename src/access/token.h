#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "access/sid.h"

namespace godwit::access {

struct TokenOptions {
  Sid user_sid;
  std::vector<Sid> group_sids;  // Without those that Token adds.
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;  // The group of the files that the user creates.
  std::vector<std::uint32_t> supplementary_gids;
  bool is_guest = false;
  // May read and change every file's owner, DACL and SACL. It is also a backup operator.
  bool is_administrator = false;
  bool is_backup_operator = false;
  // The backup and restore privileges are enabled: no descriptor restricts the user.
  bool has_backup_intent = false;

  friend bool operator==(const TokenOptions&, const TokenOptions&) = default;
};

// The identity against which access is checked. Immutable, so any thread can read it.
//
// Besides the SIDs of `options` it has Everyone, Network, and MakeUnixSid of its UID and GIDs; then
// Guests for a guest, or else Authenticated Users and Users; and Administrators and Backup
// Operators according to its roles.
class Token {
 public:
  explicit Token(TokenOptions options);

  const TokenOptions& GetOptions() const { return options_; }

  // Takes constant time.
  bool HasSid(const Sid& sid) const { return sids_.contains(sid); }

  // Returns true if the user may set any owner, group, SACL and integrity label.
  bool IsPrivileged() const { return options_.is_administrator || options_.has_backup_intent; }

  friend bool operator==(const Token& left, const Token& right) {
    return left.options_ == right.options_;
  }

 private:
  TokenOptions options_;
  absl::flat_hash_set<Sid> sids_;
};

using TokenPointer = std::shared_ptr<const Token>;

// Returns `token` itself if its user is no backup operator, or if it already has backup intent.
TokenPointer EnableBackupIntent(TokenPointer token);

}  // namespace godwit::access
