#include "apps/godwit/local_file.h"

#include <climits>
#include <csignal>

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/parse_integer.h"
#include "platform/runtime/signals.h"

namespace godwit::cli {

CommandResult ReadBytes(int descriptor, std::size_t size, std::string& buffer,
                        const std::string& name) {
  buffer.resize(size);
  for (std::size_t offset = 0; offset < buffer.size();) {
    const ssize_t count = read(descriptor, &buffer[offset], size - offset);
    if (count < 0) return FailSystemCall("read", name);
    if (count == 0) buffer.resize(offset);
    offset += count;
  }
  return {};
}

CommandResult WriteBytes(int descriptor, std::string_view data, const std::string& name) {
  while (!data.empty()) {
    const ssize_t count = write(descriptor, data.data(), data.size());
    if (count < 0) return FailSystemCall("write", name);
    data.remove_prefix(count);
  }
  return {};
}

bool IsStream(const std::filesystem::path& path) {
  std::error_code ignored_error;
  return is_other(status(path, ignored_error));
}

std::optional<std::filesystem::path> FindDescriptorLink(std::filesystem::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  for (int count = 0; count < kMaxLinkCount && is_symlink(path, error); ++count) {
    const std::filesystem::path directory = canonical(absolute(path, error).parent_path(), error);
    if (directory.native().starts_with("/proc/") && directory.filename() == "fd")
      return directory / path.filename();
    path = directory / read_symlink(path, error);
  }
  return std::nullopt;
}

platform::UniqueDescriptor OpenOutputStream(const std::filesystem::path& path) {
  const auto link = FindDescriptorLink(path);
  if (!link) return platform::UniqueDescriptor(open(path.c_str(), O_WRONLY));
  std::error_code ignored_error;
  const auto own_directory = std::filesystem::canonical("/proc/self", ignored_error) / "";
  const auto number = ParseInteger<unsigned>(link->filename().string());
  // Only an inherited descriptor lacks FD_CLOEXEC. Its duplicate shares its offset.
  if (number && link->native().starts_with(own_directory.native()) &&
      fcntl(static_cast<int>(*number), F_GETFD) == 0) {
    return platform::UniqueDescriptor(dup(static_cast<int>(*number)));
  }
  return platform::UniqueDescriptor(open(path.c_str(), O_WRONLY | O_APPEND));
}

Result<FileReplacement, Error> FileReplacement::Create(const std::filesystem::path& path,
                                                       mode_t mode) {
  if (path.empty() || IsStream(path)) {
    return FailUsage(fmt::format("{:?} is invalid; expected a regular file", path.string()));
  }
  std::error_code error;
  std::filesystem::path target = absolute(path, error);
  if (!error) target = weakly_canonical(target, error);
  if (error) {
    errno = error.value();
    return FailSystemCall("create", path);
  }
  FileReplacement replacement;
  replacement.path_ = target;
  replacement.temporary_path_ = target.parent_path() / ".godwit-XXXXXX";
  replacement.file_ =
      platform::UniqueDescriptor(mkostemp(replacement.temporary_path_.data(), O_CLOEXEC));
  if (!replacement.file_.IsOpen() || fchmod(*replacement.file_, mode) != 0) {
    return FailSystemCall("create", path);
  }
  return replacement;
}

FileReplacement::~FileReplacement() {
  if (file_.IsOpen()) unlink(temporary_path_.c_str());
}

CommandResult FileReplacement::Commit() {
  if (fsync(*file_) != 0 || rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return FailSystemCall("write", path_);
  }
  file_ = {};
  // A directory without read permission cannot be synced.
  const platform::UniqueDescriptor directory(
      open(std::filesystem::path(path_).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (directory.IsOpen() && fsync(*directory) != 0) return FailSystemCall("write", path_);
  return {};
}

Result<FileReplacement, Error> FileReplacement::CreateWithSignalCleanup(
    const std::filesystem::path& path, mode_t mode) {
  static char deleted_path[PATH_MAX];  // Has no destructor that a signal could follow.
  const auto handle_signal = [](int signal_number) {
    unlink(deleted_path);
    signal(signal_number, SIG_DFL);
    raise(signal_number);
  };
  const auto signal_numbers = {SIGALRM, SIGHUP,  SIGINT,  SIGPIPE, SIGQUIT,
                               SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU, SIGXFSZ};
  for (const int signal_number : signal_numbers) {
    // An ignored signal stays so, as nohup requires.
    if (signal(signal_number, handle_signal) == SIG_IGN) signal(signal_number, SIG_IGN);
  }
  // The handler must not run before it has the whole path of the new file.
  const sigset_t signals = platform::MakeSignalSet(signal_numbers);
  sigset_t previous_mask;
  sigprocmask(SIG_BLOCK, &signals, &previous_mask);
  auto replacement = Create(path, mode);
  if (replacement)
    deleted_path[replacement->temporary_path_.copy(deleted_path, PATH_MAX - 1)] = '\0';
  sigprocmask(SIG_SETMASK, &previous_mask, nullptr);
  return replacement;
}

CommandResult WritePrivateFile(const std::filesystem::path& path, std::string_view contents) {
  auto file = FileReplacement::Create(path, S_IRUSR | S_IWUSR);
  if (!file) return Fail(file.error());
  return file->AppendBytes(contents).and_then([&] { return file->Commit(); });
}

}  // namespace godwit::cli
