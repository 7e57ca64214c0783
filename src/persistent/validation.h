#pragma once

#include <cstddef>
#include <string_view>

#include "godwit/proto/admin.pb.h"
#include "persistent/error.h"

namespace godwit::persistent {

// Sizes are in bytes. docs/persistent-data.md lists these limits for users.
inline constexpr std::size_t kMaxDatabaseNameSize = 255;
inline constexpr std::size_t kMaxKeySize = 4096;
inline constexpr std::size_t kMaxTransactionSize = std::size_t{1} << 20;  // All keys and values.
inline constexpr std::size_t kMaxOperationCount = 10'000;

// Accepts the names of ordinary databases only.
RequestResult<> ValidateDatabaseName(std::string_view name);

RequestResult<> ValidateTransactionId(std::string_view id);

// Checks everything except the database name.
RequestResult<> ValidateCommit(const proto::DatabaseCommitRequest& commit);

}  // namespace godwit::persistent
