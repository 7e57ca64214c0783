#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "cluster_log/entry.h"

namespace godwit::cluster_log {

inline constexpr std::uint32_t kFormatVersion = 1;
// The same encoding, for a view whose cluster version no release before 0.5.0 implements. Those up
// to 0.3.0 ignore the cluster version, but refuse this.
inline constexpr std::uint32_t kVersionedStateFormatVersion = 2;

// Identifies the latest state at some index of the log.
struct StateReference {
  LogIndex index = 0;
  Generation generation{};
};

// Each entry refers to the state before it, so a reader finds every view without reading batches.
struct LinkedEntry {
  Entry entry;
  StateReference previous_state;

  // Returns the latest state up to and including this entry.
  StateReference GetLatestState() const;
};

// Adds, or verifies and removes, the format version and the checksum.
std::string EncodeFile(std::string body, std::uint32_t format_version = kFormatVersion);
Result<std::string, std::string> DecodeFile(const std::string& content);

// These return a file's content. A view whose generation is zero gets that of its entry's index.
std::string EncodeState(StateReference previous_state, const ClusterState& state);
std::string EncodeBatch(StateReference previous_state, std::string payload);

// A batch's file begins with a header that repeats its `previous_state`, so that membership does
// not read the payload. Returns nullopt for a state, a damaged header, and a batch without one.
inline constexpr std::size_t kBatchHeaderSize = 27;
std::optional<StateReference> DecodeBatchHeader(const std::string& header);

// Accepts arbitrary `content`; the error says what is wrong with it.
Result<LinkedEntry, std::string> DecodeEntry(LogIndex index, const std::string& content);

}  // namespace godwit::cluster_log
