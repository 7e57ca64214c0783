#include "effects/file_system.h"

#include "effects/rename_by_link.h"

namespace godwit {
namespace {

using std::errc;

// For a file that cannot be linked: protected_hardlinks forbids it, or the storage has no links.
SystemResult<> RenameOverPlaceholder(FileSystem& file_system, Descriptor directory,
                                     const std::string& name, Descriptor new_directory,
                                     const std::string& new_name) {
  constexpr std::uint32_t kStickyBit = 01000;  // Opens wait for the entry lock of such a file.
  const auto placeholder =
      file_system.CreateFile(new_directory, new_name, kPlaceholderMode | kStickyBit);
  if (!placeholder) return Fail(placeholder.error());
  std::ignore = file_system.CloseFile(*placeholder);  // Nothing was written.
  const auto renamed = file_system.RenameFile(directory, name, new_directory, new_name);
  // A failed rename may have taken effect, and `new_name` is then the file's only name.
  if (!renamed && file_system.GetMetadataAt(directory, name)) {
    std::ignore = file_system.UnlinkFile(new_directory, new_name);
  }
  return renamed;
}

}  // namespace

SystemResult<> RenameByLink(FileSystem& file_system, Descriptor directory, const std::string& name,
                            std::uint64_t inode, Descriptor new_directory,
                            const std::string& new_name) {
  if (const auto linked = file_system.LinkFile(directory, name, new_directory, new_name); !linked) {
    if (linked.error() == errc::operation_not_permitted || linked.error() == errc::too_many_links ||
        linked.error() == errc::operation_not_supported ||
        linked.error() == errc::function_not_supported) {
      return RenameOverPlaceholder(file_system, directory, name, new_directory, new_name);
    }
    // The link exists if only its retransmission failed.
    const auto target = file_system.GetMetadataAt(new_directory, new_name);
    // GlusterFS can refuse an absent name that the file has had before.
    if (linked.error() == errc::file_exists && !target &&
        target.error() == errc::no_such_file_or_directory)
      return RenameOverPlaceholder(file_system, directory, name, new_directory, new_name);
    if (!target || target->inode != inode) return linked;
  }
  const auto unlinked = file_system.UnlinkFile(directory, name);
  if (unlinked) return {};
  const auto source = file_system.GetMetadataAt(directory, name);
  if (!source && source.error() == errc::no_such_file_or_directory) return {};
  // Others may have seen the new name, so it stays unless the rename cannot be completed.
  const bool is_denied = unlinked.error() == errc::permission_denied ||
                         unlinked.error() == errc::operation_not_permitted;
  if (source && is_denied) std::ignore = file_system.UnlinkFile(new_directory, new_name);
  return unlinked;
}

void FileSystem::RunConcurrently(std::size_t call_count, IndexedCall call) {
  const auto run_call = [&](FileSystem& file_system, std::size_t index) {
    file_system.SetCredentials(std::nullopt);
    call(file_system, index);
  };
  if (dispatcher_ && call_count > 1) {
    dispatcher_(call_count, run_call);
  } else {
    for (std::size_t index = 0; index < call_count; ++index) run_call(*this, index);
  }
  SetCredentials(std::nullopt);
}

SystemResult<IoMode> SelectUncachedIoMode(FileSystem& file_system, Descriptor directory,
                                          const std::string& path, IoMode io_mode) {
  const auto mount = file_system.GetMountInfo(directory);
  if (!mount) return Fail(mount.error());
  if (mount->is_local) return IoMode::kBuffered;
  const auto read =
      file_system.OpenFile(directory, path, OpenMode::kRead, io_mode)
          .and_then([&](Descriptor file) {
            char byte = 0;
            return file_system.ReadFile(*ScopedDescriptor(file_system, file), 1, {&byte, 1});
          });
  if (read) return io_mode;
  if (read.error() == errc::invalid_argument) return IoMode::kBuffered;
  return Fail(read.error());
}

SystemResult<Descriptor> OpenUncachedFile(FileSystem& file_system, Descriptor directory,
                                          const std::string& path, OpenMode mode, IoMode io_mode) {
  return SelectUncachedIoMode(file_system, directory, path, io_mode).and_then([&](IoMode selected) {
    return file_system.OpenFile(directory, path, mode, selected);
  });
}

SystemResult<> RenameWithoutReplacing(FileSystem& file_system, Descriptor directory,
                                      const std::string& name, Descriptor new_directory,
                                      const std::string& new_name,
                                      const SplitRenameHook& before_split) {
  // Linux looks `new_name` up first, so invalid_argument implies that it was absent.
  const auto renamed =
      file_system.RenameFile(directory, name, new_directory, new_name, RenameMode::kNoReplace);
  if (renamed || renamed.error() != errc::invalid_argument) return renamed;
  const auto source = file_system.GetMetadataAt(directory, name);
  if (!source) return Fail(source.error());
  if (source->type != FileType::kDirectory) {
    if (before_split) {
      if (const auto prepared = before_split(); !prepared) return prepared;
    }
    return RenameByLink(file_system, directory, name, source->inode, new_directory, new_name);
  }
  return file_system.RenameFile(directory, name, new_directory, new_name).map_error([](errc error) {
    const bool exists = error == errc::directory_not_empty || error == errc::not_a_directory;
    return exists ? errc::file_exists : error;
  });
}

}  // namespace godwit
