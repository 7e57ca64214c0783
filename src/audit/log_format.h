#pragma once

// The files of the audit log. Each is a segment of one incarnation's events, as lines of JSON.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "audit/event.h"
#include "base/ids.h"
#include "effects/file_system.h"

namespace godwit::audit {

inline constexpr char kDirectoryName[] = "audit";  // In the cluster directory.

// The last line of a segment, unless it is still written or its writer has crashed.
inline constexpr std::string_view kEndType = "segment_end";
// Says which events the log lacks. Every query returns those that overlap its time range.
inline constexpr std::string_view kGapType = "gap";

// Bounds a line, in which a byte of a field can take six.
inline constexpr std::size_t kMaxFieldSize = std::size_t{16} << 10;

struct Segment {
  std::string GetName() const;
  // Returns the epoch if `start_time` is malformed.
  WallTime GetStartTime() const;

  std::string start_time;
  Member writer;
};

// RFC 3339 in UTC, with a fixed width, so that texts compare as their times do.
std::string FormatTime(WallTime time);

// Includes the line feed.
std::string EncodeEvent(NodeId node, const Event& event);

// Returns the newest first.
SystemResult<std::vector<Segment>> ListSegments(FileSystem& file_system, Descriptor directory);

}  // namespace godwit::audit
