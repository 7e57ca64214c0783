#include "bench/workloads/trace.h"

#include <algorithm>
#include <array>

#include <absl/strings/ascii.h>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <fmt/format.h>
#include <utf8proc.h>

#include "bench/workloads/trace_line.h"

namespace godwit::bench {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::uint64_t kMaxIoLength = 1 << 30;
constexpr std::size_t kMaxPathLength = 4096;
constexpr PathId kRootPath = 0;

// Requires: `path` is valid UTF-8, as every parsed JSON string is.
std::u32string FoldCase(std::string_view path) {
  std::u32string folded;
  while (!path.empty()) {
    utf8proc_int32_t code_point = 0;
    path.remove_prefix(utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(path.data()),
                                        std::ssize(path), &code_point));
    folded.push_back(utf8proc_toupper(code_point));
  }
  return folded;
}

// Other spellings of a path would get separate IDs.
bool IsCanonicalPath(const std::string& path) {
  const std::string enclosed = '/' + path + '/';
  return path.empty() || std::ranges::none_of(std::array{"//", "/./", "/../"}, [&](auto pattern) {
           return enclosed.find(pattern) != std::string::npos;
         });
}

class TraceBuilder {
 public:
  TraceBuilder() { trace_.initial_states[AddPath("")].type = PathType::kDirectory; }

  Result<void, std::string> AddLine(std::string_view text) {
    std::array<unsigned char, 2048> buffer;
    boost::json::monotonic_resource memory(buffer.data(), buffer.size());
    boost::json::error_code error;
    boost::json::value value = boost::json::parse(text, error, &memory);
    if (!value.is_object()) {
      return Fail(fmt::format("expected one JSON object in UTF-8, found {:?}{}", text.substr(0, 60),
                              error ? " (" + error.message() + ")" : ""));
    }
    TraceLine line(value.get_object());
    // In the order of OperationKind, with "file" for kNone.
    const auto kind = static_cast<OperationKind>(
        line.TakeKeyword("op", {"file", "open", "close", "lock", "unlock", "read", "write", "stat",
                                "list", "delete", "rename"}));
    if (kind == OperationKind::kNone) {
      AddFile(line);
    } else {
      AddStep(kind, line);
    }
    return line.Finish();
  }

  Trace Finish() && {
    // A parent's ID is lower than its children's.
    for (PathId id = kRootPath + 1; id < usages_.size(); ++id) {
      const PathUsage& usage = usages_[id];
      PathState& state = trace_.initial_states[id];
      state.has_opened_parent = usages_[usage.parent].is_opened;
      state.has_changing_ancestor = (usage.has_children && usage.is_changed) ||
                                    trace_.initial_states[usage.parent].has_changing_ancestor;
    }
    return std::move(trace_);
  }

 private:
  struct PathUsage {
    PathId parent = kRootPath;
    bool has_children = false;
    bool is_opened = false;
    bool is_changed = false;
  };

  void AddFile(TraceLine& line) {
    const std::uint32_t path_index = TakePath(line, "path");
    const PathId id = trace_.paths[path_index].id;
    const std::uint64_t size = line.TakeInteger("size", INT64_MAX);
    if (!trace_.clients.empty()) line.SetError("\"file\" lines must precede the clients' lines");
    bool is_conflict = trace_.initial_states[id].type == PathType::kDirectory;
    trace_.initial_states[id] = {PathType::kFile, size};
    for (PathId parent = usages_[id].parent; parent != kRootPath; parent = usages_[parent].parent) {
      is_conflict |= trace_.initial_states[parent].type == PathType::kFile;
      trace_.initial_states[parent].type = PathType::kDirectory;
    }
    if (is_conflict) line.SetError("path or one of its ancestors is both a file and a directory");
  }

  void AddStep(OperationKind kind, TraceLine& line) {
    TraceClient& client =
        AddClient(static_cast<std::uint32_t>(line.TakeInteger("client", UINT32_MAX)));
    TraceStep& step = client.steps.emplace_back(kind);
    step.start_offset = line.TakeOptionalMilliseconds("at_ms");
    step.delay = line.TakeOptionalMilliseconds("delay_ms");
    switch (kind) {
      case OperationKind::kOpen:
        step.handle_index = TakeHandle(line, client, kind);
        step.path_index = TakePath(line, "path");
        step.mode = {line.TakeAccessMask("access"), line.TakeAccessMask("share")};
        if (line.HasField("disposition")) {
          step.mode.disposition = static_cast<Disposition>(
              line.TakeKeyword("disposition", {"open", "create", "open_if", "overwrite_if"}));
        }
        GetUsage(step.path_index).is_opened = true;
        break;
      case OperationKind::kLock:
        step.is_exclusive = line.TakeBoolean("exclusive");
        if (line.HasField("timeout_ms")) {
          step.timeout_ms = static_cast<std::uint32_t>(line.TakeInteger("timeout_ms", UINT32_MAX));
        }
        [[fallthrough]];
      case OperationKind::kUnlock:
        step.range = {line.TakeInteger("offset"), line.TakeInteger("length")};
        step.handle_index = TakeHandle(line, client, kind);
        break;
      case OperationKind::kRead:
      case OperationKind::kWrite:
        step.range = {line.TakeInteger("offset"), line.TakeInteger("length", kMaxIoLength)};
        [[fallthrough]];
      case OperationKind::kClose:
        step.handle_index = TakeHandle(line, client, kind);
        break;
      case OperationKind::kRename:
        step.is_replacing = line.HasField("replace") && line.TakeBoolean("replace");
        step.new_path_index = TakePath(line, "new_path");
        GetUsage(step.new_path_index).is_changed = true;
        [[fallthrough]];
      case OperationKind::kDelete:
        step.path_index = TakePath(line, "path");
        GetUsage(step.path_index).is_changed = true;
        break;
      default:
        step.path_index = TakePath(line, "path");
        break;
    }
  }

  TraceClient& AddClient(std::uint32_t id) {
    const auto [entry, is_new] = client_indexes_.try_emplace(id, trace_.clients.size());
    if (is_new) trace_.clients.push_back({id});
    return trace_.clients[entry->second];
  }

  std::uint32_t TakeHandle(TraceLine& line, TraceClient& client, OperationKind kind) {
    const std::uint64_t handle = line.TakeInteger("handle");
    const auto [entry, is_new] =
        handle_indexes_.try_emplace({client.id, handle}, client.handle_count);
    if (is_new) ++client.handle_count;
    if (is_new && kind != OperationKind::kOpen) {
      line.SetError(fmt::format("no earlier line of client={} opens handle={}", client.id, handle));
    }
    return entry->second;
  }

  std::uint32_t TakePath(TraceLine& line, std::string_view name) {
    std::string path = line.TakeString(name);
    std::ranges::replace(path, '\\', '/');
    if (path.size() <= kMaxPathLength && IsCanonicalPath(path)) return AddPath(path);
    line.SetError(
        fmt::format("{}={:?} is invalid; expected a relative path of at most {} bytes "
                    "without empty, \".\" or \"..\" components",
                    name, path.substr(0, 100), kMaxPathLength));
    return 0;
  }

  // Returns an index into Trace::paths.
  std::uint32_t AddPath(const std::string& text) {
    if (const auto entry = path_indexes_.find(text); entry != path_indexes_.end()) {
      return entry->second;
    }
    PathId parent = kRootPath;
    if (const std::size_t separator = text.rfind('/'); separator != std::string::npos) {
      const std::uint32_t parent_index = AddPath(text.substr(0, separator));
      parent = trace_.paths[parent_index].id;
      usages_[parent].has_children = true;
    }
    const auto index = static_cast<std::uint32_t>(trace_.paths.size());
    const auto [entry, is_new] = path_ids_.try_emplace(FoldCase(text), usages_.size());
    if (is_new) {
      // The storage is case-sensitive, so a directory keeps the first of its spellings.
      const std::string prefix = parent == kRootPath ? "" : trace_.stored_paths[parent] + '/';
      trace_.stored_paths.push_back(prefix + text.substr(text.rfind('/') + 1));
      trace_.initial_states.push_back({PathType::kUnknown});
      usages_.push_back({parent});
    }
    trace_.paths.push_back({text, entry->second});
    path_indexes_.emplace(text, index);
    return index;
  }

  PathUsage& GetUsage(std::uint32_t path_index) { return usages_[trace_.paths[path_index].id]; }

  Trace trace_;
  std::vector<PathUsage> usages_;  // By PathId.
  boost::unordered_flat_map<std::uint32_t, std::size_t> client_indexes_;
  boost::unordered_flat_map<std::pair<std::uint32_t, std::uint64_t>, std::uint32_t> handle_indexes_;
  boost::unordered_flat_map<std::string, std::uint32_t> path_indexes_;
  boost::unordered_flat_map<std::u32string, PathId> path_ids_;
};

}  // namespace

Result<Trace, std::string> ParseTrace(std::istream& input) {
  TraceBuilder builder;
  std::string text;
  for (std::size_t line_number = 1; std::getline(input, text); ++line_number) {
    if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
    if (absl::StripAsciiWhitespace(text).empty()) continue;
    if (const auto result = builder.AddLine(text); !result) {
      return Fail(fmt::format("line {}: {}", line_number, result.error()));
    }
  }
  if (input.bad()) return Fail(std::string("read error"));
  Trace trace = std::move(builder).Finish();
  if (trace.clients.empty()) return Fail(std::string("the trace has no line with a client"));
  return trace;
}

}  // namespace godwit::bench
