#include <algorithm>

#include <boost/algorithm/string/predicate.hpp>
#include <fmt/chrono.h>

#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"
#include "apps/godwit/remote_directory.h"
#include "apps/godwit/remote_path.h"
#include "client/file_times.h"

namespace godwit::cli {
namespace {

using Entry = proto::ListResponse::Entry;

std::string FormatTime(FileTime time) {
  // localtime fails for years beyond 32 bits, which some file systems can store.
  const FileTime windows_time = FromWindowsTime(ToWindowsTime(time));
  return fmt::format("{:%Y-%m-%d %H:%M:%S}", fmt::localtime(windows_time.GetSeconds()));
}

// Returns Unix nanoseconds, as a floating-point number if they exceed 64 bits.
boost::json::value ConvertToJson(FileTime time) {
  const SplitTime split = SplitFileTime(time);
  if (split.extra_seconds == 0) return split.nanoseconds;
  return static_cast<double>(time.GetTotalNanoseconds());
}

const char* GetTypeName(const proto::FileInfo& info) {
  return info.is_directory() ? "directory" : "file";
}

boost::json::object ConvertToJson(const std::string& name, const proto::FileInfo& info) {
  const client::FileTimes times = client::GetFileTimes(info);
  return {{"name", name},
          {"type", GetTypeName(info)},
          {"size", info.size()},
          {"allocated_size", info.allocated_size()},
          {"is_read_only", info.is_read_only()},
          {"file_id", info.file_id()},
          {"link_count", info.link_count()},
          {"creation_time_ns", ConvertToJson(times.creation_time)},
          {"access_time_ns", ConvertToJson(times.access_time)},
          {"modification_time_ns", ConvertToJson(times.modification_time)},
          {"change_time_ns", ConvertToJson(times.change_time)}};
}

void PrintEntriesJson(const std::vector<Entry>& entries) {
  boost::json::array objects;
  for (const Entry& entry : entries) objects.push_back(ConvertToJson(entry.name(), entry.info()));
  PrintJson(std::move(objects));
}

void PrintEntriesTable(const std::vector<Entry>& entries) {
  Table table = {{"TYPE", "SIZE", "MODIFIED", "NAME"}};
  for (const Entry& entry : entries) {
    const proto::FileInfo& info = entry.info();
    table.push_back({GetTypeName(info), info.is_directory() ? "" : fmt::to_string(info.size()),
                     FormatTime(client::GetFileTimes(info).modification_time), entry.name()});
  }
  PrintTable(std::move(table));
}

// Returns the entries of a directory, or the one entry of a file.
Task<Result<std::vector<Entry>, Error>> ListEntries(client::Session& session, RemotePath remote) {
  const client::Share share = remote.GetShare(session);
  const auto info = co_await share.Stat(remote.path);
  if (!info) co_return Fail(info.error());
  if (info->is_directory()) co_return co_await share.ListDirectory(remote.path);
  Entry entry;
  entry.set_name(remote.GetFileName());
  *entry.mutable_info() = *info;
  co_return std::vector{entry};
}

CommandTask ListPath(Context& context, const std::string& path) {
  auto entries = co_await ListEntries(context.session, RemotePath::Parse(path));
  if (!entries) co_return FailOperation("list", path, entries.error());
  std::ranges::sort(*entries, {}, &Entry::name);
  co_return entries.map(context.is_json ? PrintEntriesJson : PrintEntriesTable);
}

CommandTask ShowAttributes(Context& context, const std::string& path) {
  const RemotePath remote = RemotePath::Parse(path);
  const auto info = co_await remote.GetShare(context.session).Stat(remote.path);
  if (!info) co_return FailOperation("stat", path, info.error());
  if (context.is_json) {
    PrintJson(ConvertToJson(remote.GetFileName(), *info));
    co_return {};
  }
  PrintTable({{"Path:", remote.ToString()},
              {"Type:", GetTypeName(*info)},
              {"Size:", fmt::to_string(info->size())},
              {"Read-only:", info->is_read_only() ? "yes" : "no"},
              {"File ID:", fmt::to_string(info->file_id())},
              {"Links:", fmt::to_string(info->link_count())},
              {"Created:", FormatTime(client::GetFileTimes(*info).creation_time)},
              {"Modified:", FormatTime(client::GetFileTimes(*info).modification_time)}});
  co_return {};
}

struct MakeDirectoryArguments {
  std::vector<std::string> paths;
  bool should_make_parents = false;
};

CommandTask MakeDirectoryAndParents(client::Share share, std::string path) {
  if (const auto info = co_await share.Stat(path); info && info->is_directory()) {
    co_return co_await EnsureDirectory(share, path);
  }
  if (const std::size_t slash_index = path.rfind('/'); slash_index != std::string::npos) {
    const auto parent = co_await MakeDirectoryAndParents(share, path.substr(0, slash_index));
    if (!parent) co_return parent;
  }
  co_return co_await EnsureDirectory(share, path);
}

CommandTask MakeDirectories(Context& context, const MakeDirectoryArguments& arguments) {
  if (auto connected = co_await context.session.Connect(); !connected) co_return connected;
  for (const std::string& path : arguments.paths) {
    const RemotePath remote = RemotePath::Parse(path);
    const client::Share share = remote.GetShare(context.session);
    const auto result =
        co_await (arguments.should_make_parents ? MakeDirectoryAndParents(share, remote.path)
                                                : share.MakeDirectory(remote.path));
    if (!result) co_return FailOperation("create", path, result.error());
  }
  co_return {};
}

struct MoveArguments {
  std::string source;
  std::string destination;
  bool should_replace = false;
};

CommandTask MovePath(Context& context, const MoveArguments& arguments) {
  const RemotePath source = RemotePath::Parse(arguments.source);
  RemotePath destination = RemotePath::Parse(arguments.destination);
  if (!boost::iequals(source.share, destination.share)) {
    co_return FailUsage(fmt::format("cannot move from share {:?} to share {:?}; use get and put",
                                    source.share, destination.share));
  }
  // Only a slash selects a directory, because `mv data/old data/Old` names an existing one too.
  if (destination.has_final_separator || destination.path.empty()) {
    destination = destination.GetChild(source.GetFileName());
  }
  const auto result = co_await source.GetShare(context.session)
                          .Rename(source.path, destination.path, arguments.should_replace);
  if (result) co_return {};
  co_return FailOperation(fmt::format("move {:?} to", arguments.source), destination.ToString(),
                          result.error());
}

CommandTask RemovePaths(Context& context, const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    const RemotePath remote = RemotePath::Parse(path);
    const auto result = co_await remote.GetShare(context.session).Remove(remote.path);
    if (!result) co_return FailOperation("remove", path, result.error());
  }
  co_return {};
}

}  // namespace

void AddFileCommands(Command root) {
  Command list = root.AddCommand("ls", "List a directory", "godwit ls data/cad --json");
  list.AddRequired("PATH", list.SetAction(ListPath), "SHARE or SHARE/PATH");

  Command stat = root.AddCommand("stat", "Show the attributes of a file or directory",
                                 "godwit stat data/cad/frame.asm");
  stat.AddRequired("PATH", stat.SetAction(ShowAttributes), "SHARE/PATH");

  Command mkdir = root.AddCommand("mkdir", "Create directories", "godwit mkdir -p data/cad/parts");
  auto& mkdir_arguments = mkdir.SetAction(MakeDirectories);
  mkdir.AddRequired("PATH", mkdir_arguments.paths, "SHARE/PATH");
  mkdir.AddFlag("-p,--parents", mkdir_arguments.should_make_parents,
                "Create missing parents, and accept an existing directory");

  Command move = root.AddCommand("mv", "Rename a file or directory within its share",
                                 "godwit mv data/a.txt data/b.txt\ngodwit mv data/b.txt data/old/");
  auto& move_arguments = move.SetAction(MovePath);
  move.AddRequired("SOURCE", move_arguments.source, "SHARE/PATH");
  move.AddRequired("DESTINATION", move_arguments.destination,
                   "The new SHARE/PATH, or SHARE/DIRECTORY/ with the final slash");
  move.AddFlag("-f,--force", move_arguments.should_replace, "Replace an existing file");

  Command remove =
      root.AddCommand("rm", "Delete files and empty directories", "godwit rm data/a.txt data/old");
  remove.AddRequired("PATH", remove.SetAction(RemovePaths), "SHARE/PATH");
}

}  // namespace godwit::cli
