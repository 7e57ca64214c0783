#include "audit/log_format.h"

#include <algorithm>

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <fmt/format.h>

#include "base/parse_integer.h"

namespace godwit::audit {
namespace {

std::optional<Segment> ParseSegmentName(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name.substr(0, name.rfind('.')), '_');
  if (parts.size() != 3) return std::nullopt;
  const auto node = ParseInteger<std::underlying_type_t<NodeId>>(parts[1]);
  const auto incarnation = ParseInteger<std::uint64_t>(parts[2]);
  if (!node || !incarnation) return std::nullopt;
  Segment segment{parts[0], {NodeId{*node}, Incarnation{*incarnation}}};
  return segment.GetName() == name ? std::optional(segment) : std::nullopt;
}

// JSON needs valid UTF-8, so this also drops other bytes.
std::string TruncateField(const std::string& value) {
  const std::string text = boost::locale::conv::utf_to_utf<char>(value.substr(0, kMaxFieldSize));
  return value.size() > kMaxFieldSize ? text + "..." : text;
}

}  // namespace

std::string Segment::GetName() const {
  return fmt::format("{}_{}_{}.jsonl", start_time, ToInteger(writer.id),
                     ToInteger(writer.incarnation));
}

WallTime Segment::GetStartTime() const {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, start_time, &time, /*err=*/nullptr)) return {};
  return absl::ToChronoTime(time);
}

std::string FormatTime(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

std::string EncodeEvent(NodeId node, const Event& event) {
  boost::json::object line{
      {"time", FormatTime(event.time)}, {"node", ToInteger(node)}, {"type", event.type}};
  const auto add_field = [&](const char* key, const std::string& value) {
    if (!value.empty()) line[key] = TruncateField(value);
  };
  add_field("user", event.user);
  add_field("sid", event.sid);
  add_field("client", event.client_address);
  add_field("share", event.share);
  add_field("share_directory", event.share_directory);
  add_field("path", absl::StrReplaceAll(event.path, {{"\\", "/"}}));
  add_field("new_path", absl::StrReplaceAll(event.new_path, {{"\\", "/"}}));
  add_field("detail", event.detail);
  if (event.since) line["since"] = FormatTime(*event.since);
  if (event.status != Status::kSuccess) line["status"] = GetStatusName(event.status);
  return serialize(line) + '\n';
}

SystemResult<std::vector<Segment>> ListSegments(FileSystem& file_system, Descriptor directory) {
  return file_system.ListDirectory(directory).map([](std::vector<DirectoryEntry> entries) {
    std::ranges::sort(entries, std::greater(), &DirectoryEntry::name);
    std::vector<Segment> segments;
    for (const DirectoryEntry& entry : entries) {
      if (auto segment = ParseSegmentName(entry.name)) segments.push_back(*std::move(segment));
    }
    return segments;
  });
}

}  // namespace godwit::audit
