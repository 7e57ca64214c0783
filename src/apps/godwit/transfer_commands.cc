#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "apps/godwit/commands.h"
#include "apps/godwit/file_transfer.h"
#include "apps/godwit/local_file.h"
#include "apps/godwit/progress_line.h"
#include "apps/godwit/remote_path.h"
#include "platform/storage/thread_pool_storage.h"
#include "platform/tls/random.h"

namespace godwit::cli {
namespace {

using platform::UniqueDescriptor;

constexpr std::size_t kStreamBatchSize = 4 * client::kMaxTransferSize;

struct TransferArguments {
  std::string source;
  std::string destination = ".";
  bool is_recursive = false;
};

// For standard output, pipes and devices, which cannot be replaced. A call on one can block for any
// time, so it runs in another thread, while the loop keeps the session.
CommandTask DownloadToStream(const client::File& file, const std::string& path,
                             ProgressLine& progress) {
  platform::ThreadPoolStorage worker(file.GetSession().GetLoop(), nullptr);
  UniqueDescriptor stream;
  const auto opened = co_await worker.Run([&](FileSystem& /*file_system*/) -> CommandResult {
    stream =
        path == kStandardStream ? UniqueDescriptor(dup(STDOUT_FILENO)) : OpenOutputStream(path);
    if (!stream.IsOpen()) return FailSystemCall("open", path);
    return {};
  });
  if (!opened) co_return opened;
  for (std::uint64_t offset = 0;; offset += kStreamBatchSize) {
    const auto data = co_await file.Read(offset, kStreamBatchSize);
    if (!data) co_return Fail(data.error());
    progress.AddBytes(data->size());
    auto written = co_await worker.Run(
        [&](FileSystem& /*file_system*/) { return WriteBytes(*stream, *data, path); });
    if (!written || data->size() < kStreamBatchSize) co_return written;
  }
}

// Returns the mode of an existing file, or else the one that a new file would get.
mode_t GetReplacementMode(const std::filesystem::path& path) {
  if (struct stat attributes{}; stat(path.c_str(), &attributes) == 0) {
    return attributes.st_mode & ACCESSPERMS;
  }
  const mode_t mask = umask(0);
  umask(mask);
  return DEFFILEMODE & ~mask;
}

// Reads to the end of the file, because another node's cached size can be outdated.
CommandTask DownloadToPath(const client::File& file, std::filesystem::path path) {
  ProgressLine progress(file.GetOpenResponse().info().size());
  if (path == kStandardStream || IsStream(path) || FindDescriptorLink(path)) {
    co_return co_await DownloadToStream(file, path, progress);
  }
  auto output = FileReplacement::CreateWithSignalCleanup(path, GetReplacementMode(path));
  if (!output) co_return Fail(output.error());
  const auto result = co_await file.ReadChunks(0, INT64_MAX, [&](const std::string& chunk) {
    progress.AddBytes(chunk.size());
    return output->AppendBytes(chunk);
  });
  co_return result.and_then([&] { return output->Commit(); });
}

CommandTask RunGet(Context& context, const TransferArguments& arguments) {
  const RemotePath source = RemotePath::Parse(arguments.source);
  std::filesystem::path destination = arguments.destination;
  if (std::error_code ignored_error; is_directory(destination, ignored_error))
    destination /= source.path.empty() ? source.share : source.GetFileName();
  if (arguments.is_recursive) {
    const auto info = co_await source.GetShare(context.session).Stat(source.path);
    if (info && info->is_directory()) {
      if (destination == kStandardStream)
        co_return FailUsage("a directory cannot be written to standard output");
      co_return co_await DownloadTree(context, source, destination);
    }
  }
  co_return co_await DownloadFile(context.session, source, destination);
}

// A read of a pipe or a device can block for any time; see DownloadToStream.
CommandTask UploadStream(int input, const std::string& input_name, const client::File& file,
                         ProgressLine& progress) {
  platform::ThreadPoolStorage worker(file.GetSession().GetLoop(), nullptr);
  std::string buffer;
  for (std::uint64_t offset = 0;; offset += kStreamBatchSize) {
    CommandResult result = co_await worker.Run([&](FileSystem& /*file_system*/) {
      return ReadBytes(input, kStreamBatchSize, buffer, input_name);
    });
    if (result) result = co_await file.Write(offset, buffer);
    if (!result || buffer.size() < kStreamBatchSize) co_return result;
    progress.AddBytes(buffer.size());
  }
}

CommandTask UploadContents(int input, const std::string& input_name, const client::File& file) {
  struct stat attributes{};
  fstat(input, &attributes);
  ProgressLine progress(attributes.st_size);
  if (!S_ISREG(attributes.st_mode))
    co_return co_await UploadStream(input, input_name, file, progress);
  co_return co_await file.WriteChunks(0, [&](std::string& buffer) {
    return ReadBytes(input, client::kMaxTransferSize, buffer, input_name).map([&] {
      progress.AddBytes(buffer.size());
      return std::string_view(buffer);
    });
  });
}

// The final rename would also refuse an open file, but only after the upload.
CommandTask CheckNotInUse(client::Session& session, const RemotePath& remote) {
  const auto file = co_await remote.GetShare(session).Open(
      remote.path,
      {.access = proto::ACCESS_RIGHT_DELETE, .share_access = proto::SHARE_ACCESS_NONE});
  if (file) co_return co_await file->Close();
  if (file.error().status == Status::kObjectNameNotFound) co_return {};
  co_return Fail(file.error());
}

// Selects the exit code for a change that may have been applied.
Error ExplainRenameError(Error error) {
  if (error.status != Status::kUnexpectedIoError) return error;
  return {Status::kRetry, "the storage failed during the rename, which may have taken effect"};
}

// The destination changes only by the rename of a complete, saved file. Until then that file is
// delete-pending, so the server removes it even if this process is killed.
CommandTask UploadToPath(client::Session& session, int input, const std::string& input_name,
                         const RemotePath& destination) {
  const std::string name = fmt::format(".godwit-{:016x}", platform::GenerateRandomInteger());
  const auto file = co_await destination.GetShare(session).Open(
      destination.GetSibling(name).path,
      {.access = proto::ACCESS_RIGHT_WRITE_DATA | proto::ACCESS_RIGHT_DELETE,
       .share_access = proto::SHARE_ACCESS_NONE,
       .disposition = proto::OpenRequest::CREATE,
       .temporary = true});
  CommandResult result = file.map([](const client::File& /*file*/) {});
  if (result) result = co_await UploadContents(input, input_name, *file);
  if (result) result = co_await file->Flush();
  if (result) result = (co_await file->Publish(destination.path)).map_error(ExplainRenameError);
  // After a publication, the data and the name are durable, whatever the status of the close.
  if (file) std::ignore = co_await file->Close();
  if (result) co_return result;
  // By name, because a creation or a rename that reports a storage error may have taken effect.
  std::ignore = co_await destination.GetShare(session).Remove(destination.GetSibling(name).path);
  co_return result;
}

// Returns the destination, or the source's name in it if it is a directory.
Task<Result<RemotePath, Error>> ResolveDestination(client::Session& session,
                                                   const TransferArguments& arguments) {
  const RemotePath remote = RemotePath::Parse(arguments.destination);
  if (!remote.has_final_separator) {
    const auto info = co_await remote.GetShare(session).Stat(remote.path);
    if (!info && info.error().status != Status::kObjectNameNotFound) co_return Fail(info.error());
    if (!info || !info->is_directory()) co_return remote;
  }
  if (arguments.source == kStandardStream) {
    co_return FailUsage("it is a directory; expected a file name for standard input");
  }
  // For "cad/" and ".", it is the directory's name.
  const std::filesystem::path source =
      (std::filesystem::absolute(arguments.source) / "").lexically_normal();
  const std::string name = source.parent_path().filename();
  // The server would take a backslash for a separator.
  if (name.find('\\') != std::string::npos) co_return Fail(Error{Status::kObjectNameInvalid});
  co_return remote.GetChild(name);
}

CommandTask RunPut(Context& context, const TransferArguments& arguments) {
  const std::string& source = arguments.source;
  const auto destination = co_await ResolveDestination(context.session, arguments);
  if (!destination) co_return FailOperation("put", arguments.destination, destination.error());
  if (std::error_code ignored_error; arguments.is_recursive && source != kStandardStream &&
                                     std::filesystem::is_directory(source, ignored_error)) {
    co_return co_await UploadTree(context, source, *destination);
  }
  co_return co_await UploadFile(context.session, source, *destination);
}

}  // namespace

CommandTask DownloadFile(client::Session& session, const RemotePath& source,
                         const std::filesystem::path& destination) {
  // Denying writers makes the copy one version of the file.
  const auto file = co_await source.GetShare(session).Open(
      source.path, {.share_access = proto::SHARE_ACCESS_READ | proto::SHARE_ACCESS_DELETE,
                    .kind = proto::OpenRequest::REGULAR_FILE});
  if (!file) co_return FailOperation("get", source.ToString(), file.error());
  const auto result = co_await DownloadToPath(*file, destination);
  // Its status does not concern the copy: each read has succeeded or failed by itself.
  std::ignore = co_await file->Close();
  if (!result) co_return FailOperation("get", source.ToString(), result.error());
  co_return {};
}

CommandTask UploadFile(client::Session& session, const std::string& source,
                       const RemotePath& destination) {
  const UniqueDescriptor input(source == kStandardStream ? dup(STDIN_FILENO)
                                                         : open(source.c_str(), O_RDONLY));
  if (!input.IsOpen()) co_return FailSystemCall("open", source);
  CommandResult result = co_await CheckNotInUse(session, destination);
  if (result) result = co_await UploadToPath(session, *input, source, destination);
  if (!result) co_return FailOperation("put", destination.ToString(), result.error());
  co_return {};
}

void AddTransferCommands(Command root) {
  Command get = root.AddCommand("get", "Copy a file or a tree from a share",
                                "godwit get data/cad/frame.asm\ngodwit get data/notes.txt - | wc");
  auto& get_arguments = get.SetAction(RunGet);
  get.AddFlag("-r,--recursive", get_arguments.is_recursive,
              "Copy a directory with all its contents");
  get.AddRequired("SOURCE", get_arguments.source, "SHARE/PATH");
  get.AddOption("DESTINATION", get_arguments.destination,
                "A local file or directory (default: .), or - for standard output");

  Command put = root.AddCommand("put", "Copy a file or a tree to a share",
                                "godwit put frame.asm data/cad\ndate | godwit put - data/now.txt");
  auto& put_arguments = put.SetAction(RunPut);
  put.AddFlag("-r,--recursive", put_arguments.is_recursive,
              "Copy a directory with all its contents");
  put.AddRequired("SOURCE", put_arguments.source, "A local file, or - for standard input");
  put.AddRequired("DESTINATION", put_arguments.destination, "SHARE/PATH of a file or directory");
}

}  // namespace godwit::cli
