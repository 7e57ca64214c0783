#include "audit/log_reader.h"

#include <algorithm>
#include <map>

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "audit/log_format.h"
#include "file_store/names.h"
#include "identity/names.h"

namespace godwit::audit {
namespace {

// Exceeds the longest line, and fits in a response.
constexpr std::uint64_t kPageSize = std::uint64_t{1} << 20;

std::string GetField(const boost::json::object& line, const char* key) {
  const boost::json::value* value = line.if_contains(key);
  return value != nullptr && value->is_string() ? std::string(value->get_string()) : "";
}

// Takes SHARE/PATH as a client has spelled it. The result ends in '/', so it is a prefix of exactly
// the results for the paths below it.
std::string FoldPath(const std::string& path) {
  std::vector<std::string> names;
  for (const auto name : absl::StrSplit(path, absl::ByAnyChar("/\\"), absl::SkipEmpty())) {
    if (names.empty()) {
      names.push_back(identity::FoldName(std::string(name)) + '/');
    } else if (name == "..") {
      if (names.size() > 1) names.pop_back();
    } else if (name != ".") {
      names.push_back(files::FoldName(std::string(name)) + '/');
    }
  }
  return absl::StrJoin(names, "");
}

// The same for a path in the share of `directory`, whatever its name.
std::string FoldAbsolutePath(const std::string& directory, const std::string& path) {
  // The first name of the argument is the share's.
  return files::FoldName(directory) + FoldPath("-/" + path).substr(1);
}

// The name of a failed logon can be invalid, and then has no folded form.
std::string FoldUser(std::string_view name, const std::optional<identity::JoinedDomain>& domain) {
  std::string folded = identity::FoldName(identity::RemoveLocalDomain(name).value_or(name));
  if (folded.empty()) return files::FoldName(name);
  if (!domain) return folded;
  const std::string domain_name = identity::FoldName(domain->name);
  for (const std::string& spelling : {domain_name, domain->dns_name}) {
    if (folded.starts_with(spelling + '\\')) return domain_name + folded.substr(spelling.size());
    if (folded.ends_with('@' + spelling))
      return domain_name + '\\' + folded.substr(0, folded.rfind('@'));
  }
  return folded;
}

class Filter {
 public:
  Filter(const proto::AuditQueryRequest& query, const UserAliases& aliases)
      : query_(query),
        aliases_(aliases),
        path_(FoldPath(query.path())),
        absolute_path_(FoldAbsolutePath(query.share_directory(), query.path_in_share())),
        user_(FoldUser(query.user(), aliases.domain)),
        since_(FormatTime(WallTime(Duration(query.since())))),
        until_(
            FormatTime(query.has_until() ? WallTime(Duration(query.until())) : WallTime::max())) {}

  bool IsTooOld(const std::string& time) const { return time < since_; }

  bool Overlaps(const std::string& start_time, const std::string& end_time) const {
    return !IsTooOld(end_time) && start_time <= until_;
  }

  bool Matches(const boost::json::object& line) const {
    const std::string time = GetField(line, "time");
    const std::string type = GetField(line, "type");
    if (type == kGapType) return Overlaps(GetField(line, "since"), time);
    if (!Overlaps(time, time) || type == kEndType) return false;
    return (query_.type().empty() || type == query_.type()) &&
           (user_.empty() || MatchesUser(line)) &&
           (path_.empty() || MatchesPath(line, "path") || MatchesPath(line, "new_path"));
  }

 private:
  bool MatchesUser(const boost::json::object& line) const {
    const std::string sid = GetField(line, "sid");
    return user_ == FoldUser(GetField(line, "user"), aliases_.domain) ||
           user_ == identity::FoldName(sid) || (!sid.empty() && sid == aliases_.sid);
  }

  // A file includes its streams, and also disappears when a directory above it is renamed.
  bool MatchesPath(const boost::json::object& line, const char* key) const {
    if (!line.contains("share") || (!line.contains(key) && line.contains("path"))) return false;
    const std::string directory = GetField(line, "share_directory");
    const std::string& queried_directory = query_.share_directory();
    const bool is_absolute = !directory.empty() && !queried_directory.empty();
    // Case matters above a share's directory.
    if (is_absolute && !files::IsAtOrBelow(directory, queried_directory) &&
        !files::IsBelow(queried_directory, directory)) {
      return false;
    }
    const auto fold_path = [&](const std::string& text) {
      return is_absolute ? FoldAbsolutePath(directory, text)
                         : FoldPath(GetField(line, "share") + '/' + text);
    };
    const std::string& queried_path = is_absolute ? absolute_path_ : path_;
    const std::string text = GetField(line, key);
    const std::string path = fold_path(text);
    const std::size_t colon_index = text.find(':');
    const bool is_stream =
        colon_index != std::string::npos && fold_path(text.substr(0, colon_index)) == queried_path;
    return path.starts_with(queried_path) || is_stream ||
           (line.contains("new_path") && queried_path.starts_with(path));
  }

  const proto::AuditQueryRequest& query_;
  const UserAliases& aliases_;
  std::string path_;
  std::string absolute_path_;
  std::string user_;
  std::string since_;
  std::string until_;
};

struct SelectedSegment : Segment {
  std::string end_time;  // The start of its node's next segment.
};

// Omits those that cannot have a match.
std::vector<SelectedSegment> SelectSegments(const std::vector<Segment>& segments,
                                            const Filter& filter, const std::string& first_name) {
  std::vector<SelectedSegment> selected;
  std::map<NodeId, std::string> next_start_times;
  for (const Segment& segment : segments) {
    std::string& next_start_time =
        next_start_times.try_emplace(segment.writer.id, FormatTime(WallTime::max())).first->second;
    if (filter.IsTooOld(next_start_time)) continue;
    if (first_name.empty() || segment.GetName() <= first_name) {
      selected.push_back({segment, next_start_time});
    }
    next_start_time = segment.start_time;
  }
  return selected;
}

// Scans the lines of one segment that end before an offset.
class PageScanner {
 public:
  PageScanner(const SelectedSegment& segment, const Filter& filter,
              proto::AuditQueryResponse& response)
      : segment_(segment), filter_(filter), response_(response), last_time_(segment.start_time) {}

  // Returns the offset before which further matches can be. A line's time says nothing about
  // earlier lines, because the clock can step back.
  SystemResult<std::uint64_t> ScanPage(FileSystem& file_system, Descriptor file,
                                       std::uint64_t end) {
    const std::uint64_t start = end - std::min(end, kPageSize);
    std::string bytes(end - start, '\0');
    const auto byte_count = file_system.ReadFile(file, start, bytes);
    if (!byte_count) return Fail(byte_count.error());
    bytes.resize(*byte_count);
    // The next page has the line that is cut here. Damage can be longer than any line.
    std::size_t first_index = start == 0 ? 0 : bytes.find('\n') + 1;
    if (first_index == bytes.size()) first_index = 0;
    for (std::size_t index = first_index, next = 0;
         (next = bytes.find('\n', index)) != std::string::npos; index = next + 1) {
      ScanLine(std::string_view(bytes).substr(index, next - index));
    }
    return start + first_index;
  }

  // For the last page of a segment whose writer has exited.
  void CheckEnd() {
    if (last_type_ == kEndType) return;
    AddGap("the node has crashed, so its last events may be missing");
  }

 private:
  void ScanLine(std::string_view text) {
    boost::json::error_code error;
    const boost::json::value value = boost::json::parse(text, error);
    if (value.is_object()) {
      last_time_ = GetField(value.get_object(), "time");
      last_type_ = GetField(value.get_object(), "type");
      AddIfMatching(value.get_object());
    } else if (std::exchange(last_type_, kGapType) != kGapType) {
      AddGap("lines of the log are damaged");
    }
  }

  // The missing events follow the last line, by any time up to the segment's end.
  void AddGap(const char* detail) {
    if (!filter_.Overlaps(last_time_, segment_.end_time)) return;
    response_.add_lines(serialize(boost::json::object{{"time", last_time_},
                                                      {"node", ToInteger(segment_.writer.id)},
                                                      {"type", kGapType},
                                                      {"detail", detail}}));
  }

  void AddIfMatching(const boost::json::object& line) {
    if (filter_.Matches(line)) response_.add_lines(serialize(line));
  }

  const SelectedSegment& segment_;
  const Filter& filter_;
  proto::AuditQueryResponse& response_;
  std::string last_time_;
  std::string last_type_;
};

SystemResult<proto::AuditQueryResponse> ReadPage(FileSystem& file_system, Descriptor directory,
                                                 const proto::AuditQueryRequest& query,
                                                 const UserAliases& aliases,
                                                 std::span<const Member> members) {
  const Filter filter(query, aliases);
  const auto segments = ListSegments(file_system, directory).map([&](const auto& all) {
    return SelectSegments(all, filter, query.position().segment());
  });
  if (!segments) return Fail(segments.error());
  proto::AuditQueryResponse response;
  if (segments->empty()) return response;

  const SelectedSegment& segment = segments->front();
  const auto opened = file_system.OpenFile(directory, segment.GetName(), OpenMode::kRead);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor file(file_system, *opened);
  const bool is_continued =
      segment.GetName() == query.position().segment() && query.position().end_offset() != 0;
  PageScanner scanner(segment, filter, response);
  const auto offset = file_system.GetMetadata(*file).and_then([&](const FileMetadata& metadata) {
    return scanner.ScanPage(file_system, *file,
                            is_continued ? query.position().end_offset() : metadata.size);
  });
  if (!offset) return Fail(offset.error());
  if (!is_continued && std::ranges::count(members, segment.writer) == 0) scanner.CheckEnd();
  if (*offset > 0 || segments->size() > 1) {
    response.mutable_next()->set_segment((*segments)[*offset > 0 ? 0 : 1].GetName());
    response.mutable_next()->set_end_offset(*offset);
  }
  return response;
}

}  // namespace

Task<UserAliases> FindUserAliases(identity::PrincipalLookup& principals, std::string user) {
  UserAliases aliases{.domain = principals.FindJoinedDomain()};
  if (aliases.domain && user.find_first_of("@\\") != std::string::npos) {
    const std::vector<std::string> names{user};
    const identity::PrincipalList found = co_await principals.FindPrincipals(names);
    if (found.front()) aliases.sid = FormatSid(found.front()->sid);
  }
  co_return aliases;
}

SystemResult<proto::AuditQueryResponse> ReadLogPage(FileSystem& file_system,
                                                    const std::string& cluster_directory,
                                                    const proto::AuditQueryRequest& query,
                                                    const UserAliases& aliases,
                                                    std::span<const Member> members) {
  const auto opened = file_system.OpenRoot(cluster_directory + '/' + kDirectoryName);
  if (opened == Fail(std::errc::no_such_file_or_directory)) return {};
  if (!opened) return Fail(opened.error());
  return ReadPage(file_system, *ScopedDescriptor(file_system, *opened), query, aliases, members);
}

}  // namespace godwit::audit
