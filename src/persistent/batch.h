#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/status.h"
#include "base/time.h"
#include "godwit/proto/persistent.pb.h"

namespace godwit::persistent {

using Batch = proto::PersistentBatch;
using BatchPointer = std::shared_ptr<const Batch>;
using Transaction = proto::PersistentTransaction;
using TransactionId = std::pair<std::uint64_t, std::uint64_t>;

inline constexpr std::uint32_t kBatchFormatVersion = 1;
inline constexpr std::size_t kTransactionIdSize = 16;

// A repeated transaction ID is recognized until this many later transactions have been decided, and
// for this long. The client libraries start no repetition that could arrive later.
inline constexpr std::size_t kRetainedOutcomeCount = 500'000;
inline constexpr Duration kOutcomeRetention = 300s;

inline std::size_t GetRetainedOutcomeCount(const Batch& batch) {
  return std::max<std::size_t>(kRetainedOutcomeCount, batch.retained_outcome_count());
}

// Holds users, ID mappings and shares. No client can name it.
inline constexpr std::string_view kReservedDatabase;
// Greater than every stored key of the reserved database, and not greater than any other.
inline constexpr std::string_view kFirstOrdinaryKey = "\x01";

inline constexpr std::string_view kRetainedKey = "retained";
// Followed by a checksum. A restore stores the backup's value of kRetainedKey under such a key.
inline constexpr std::string_view kRestoredPrefix = "restored/";
inline constexpr std::string_view kSettingPrefix = "config/";
inline constexpr std::string_view kFenceTestPrefix = "fence-test/";  // Followed by the node's ID.
inline constexpr std::string_view kHelpDeskPrefix = "help-desk/";  // Followed by the group's name.
inline constexpr std::string_view kVolumeSuccessorPrefix = "volume-successor/";
inline constexpr std::string_view kDomainKey = "domain";
// Keys of the reserved database that keep their values through a restore, which supplies only the
// absent ones.
inline constexpr std::array kRetainedPrefixes{kSettingPrefix,         kDomainKey,
                                              kFenceTestPrefix,       kHelpDeskPrefix,
                                              kVolumeSuccessorPrefix, kRetainedKey};
// The key of the reserved database that a transaction writes to have its change announced.
inline constexpr std::string_view kRevisionKey = "settings";

// All databases share one ordered space of stored keys.
inline std::string BuildStoredKey(std::string_view database, std::string_view key) {
  return std::string(database).append(1, '\0').append(key);
}

inline bool IsReservedKey(std::string_view stored_key) { return stored_key < kFirstOrdinaryKey; }

// Requires: `id` has kTransactionIdSize bytes.
TransactionId DecodeTransactionId(std::string_view id);

inline TransactionId GetTransactionId(const Transaction& transaction) {
  return DecodeTransactionId(transaction.commit().transaction_id());
}

inline TransactionId GetTransactionId(const Batch::Outcome& outcome) {
  return {outcome.id_high(), outcome.id_low()};
}

Batch::Outcome BuildOutcome(TransactionId id, Status status);

// The error completes a sentence whose subject is the containing file.
Result<Batch, std::string> DecodeBatch(const std::string& payload);

}  // namespace godwit::persistent
