#include <map>
#include <set>

#include <fmt/format.h>

#include "apps/godwit/file_transfer.h"
#include "apps/godwit/remote_directory.h"
#include "file_store/names.h"

namespace godwit::cli {
namespace {

using Path = std::filesystem::path;

// Returns an error only if no further entry could succeed.
CommandResult ReportEntry(Context& context, const CommandResult& result) {
  if (result || GetExitCode(result.error().status) == GetExitCode(Status::kSessionLost)) {
    return result;
  }
  PrintDiagnostic("godwit: {}\n", DescribeError(result.error()));
  context.exit_code = kIncompleteExitCode;
  return {};
}

tl::unexpected<Error> FailEntry(std::string_view verb, const Path& path, std::string_view cause) {
  return FailLocally(fmt::format("cannot {} {:?}: {}", verb, path.string(), cause));
}

CommandTask CreateDirectoryIfAbsent(client::Session& session, const RemotePath& remote) {
  const auto created = co_await EnsureDirectory(remote.GetShare(session), remote.path);
  if (!created) co_return FailOperation("create", remote.ToString(), created.error());
  co_return {};
}

CommandTask UploadEntry(Context& context, const Path& source, const RemotePath& directory) {
  const std::string name = source.filename();
  // The server would take a backslash for a separator, and a colon for the start of a stream's
  // name.
  if (name.find_first_of("\\:") != std::string::npos) {
    co_return FailOperation("put", source, Error{Status::kObjectNameInvalid});
  }
  std::error_code ignored_error;
  const std::filesystem::file_status status = symlink_status(source, ignored_error);
  if (is_directory(status))
    co_return co_await UploadTree(context, source, directory.GetChild(name));
  if (!is_regular_file(status)) {
    co_return FailEntry("put", source, "it is neither a regular file nor a directory");
  }
  co_return co_await UploadFile(context.session, source, directory.GetChild(name));
}

}  // namespace

CommandTask DownloadTree(Context& context, RemotePath source, Path destination) {
  const auto entries = co_await source.GetShare(context.session).ListDirectory(source.path);
  if (!entries) co_return FailOperation("list", source.ToString(), entries.error());
  std::error_code error;
  create_directory(destination, error);
  if (error) co_return FailEntry("create", destination, error.message());
  for (const proto::ListResponse::Entry& entry : *entries) {
    const RemotePath child = source.GetChild(entry.name());
    const Path path = destination / entry.name();
    CommandResult result;
    // A server's answer must not direct a write out of `destination`.
    if (Path(entry.name()).filename() != entry.name() || entry.name() == "..") {
      result = FailOperation("get", child.ToString(), Error{Status::kObjectNameInvalid});
    } else if (entry.info().is_directory()) {
      result = co_await DownloadTree(context, child, path);
    } else {
      result = co_await DownloadFile(context.session, child, path);
    }
    if (auto reported = ReportEntry(context, result); !reported) co_return reported;
  }
  co_return {};
}

CommandTask UploadTree(Context& context, Path source, RemotePath destination) {
  std::set<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(source, error); !error && entry != end(entry);
       entry.increment(error)) {
    paths.insert(entry->path());
  }
  if (error) co_return FailEntry("list", source, error.message());
  if (auto created = co_await CreateDirectoryIfAbsent(context.session, destination); !created) {
    co_return created;
  }
  std::map<std::string, Path> paths_by_folded_name;
  for (const Path& path : paths) {
    const auto [first, is_new] =
        paths_by_folded_name.emplace(files::FoldName(path.filename().string()), path);
    CommandResult result;
    if (is_new) {
      result = co_await UploadEntry(context, path, destination);
      // A refused name occupies nothing, although it can be equivalent to a valid one.
      if (!result && result.error().status == Status::kObjectNameInvalid) {
        paths_by_folded_name.erase(first);
      }
    } else {
      result = FailEntry("put", path,
                         fmt::format("it would replace {:?}, because a share ignores letter case",
                                     first->second.string()));
    }
    if (auto reported = ReportEntry(context, result); !reported) co_return reported;
  }
  co_return {};
}

}  // namespace godwit::cli
