#include "file_store/metadata.h"

#include <algorithm>
#include <cerrno>

namespace godwit::files {

// The two highest bits state the width of the inode number, so that no two files share an ID.
std::uint64_t GetFileId(FileIdentity identity) {
  if (identity.birth_time == WallTime{}) return identity.inode;
  const std::uint64_t milliseconds = identity.birth_time.time_since_epoch() / 1ms;
  for (std::uint64_t width_code = 1; width_code <= 3; ++width_code) {
    const std::uint64_t width = 24 + 8 * width_code;
    if (identity.inode >> width == 0)
      return width_code << 62 | milliseconds << (width + 2) >> 2 | identity.inode;
  }
  return identity.inode;
}

FileInfo ToFileInfo(const FileMetadata& file) {
  const bool is_directory = IsDirectory(file);
  return {.is_directory = is_directory,
          .dos_attributes = is_directory ? DosAttributes::kNone : DosAttributes::kArchive,
          .link_count = is_directory ? 1 : file.link_count,
          .inode = file.inode,
          .file_id = GetFileId(GetIdentity(file)),
          .size = is_directory ? 0 : file.size,
          .allocated_size = is_directory ? 0 : file.allocated_size,
          .creation_time = file.birth_time != WallTime{}
                               ? FileTime(file.birth_time)
                               : std::min<FileTime>(file.modification_time, file.change_time),
          .access_time = file.access_time,
          .modification_time = file.modification_time,
          .change_time = file.change_time};
}

Status ToStatus(std::errc error) {
  switch (ToInteger(error)) {
    case ENOENT:
      return Status::kObjectNameNotFound;
    case ENOTDIR:
      return Status::kObjectPathNotFound;
    case EEXIST:
      return Status::kObjectNameCollision;
    case ENAMETOOLONG:
      return Status::kObjectNameInvalid;
    case EISDIR:
      return Status::kFileIsADirectory;
    case ENOTEMPTY:
      return Status::kDirectoryNotEmpty;
    case EXDEV:
      return Status::kNotSameDevice;
    case EINVAL:
      return Status::kInvalidParameter;
    case EOPNOTSUPP:
      return Status::kNotSupported;
    case EACCES:
    case ELOOP:
    case ENXIO:
    case EPERM:
    case EROFS:
    case ETXTBSY:
      return Status::kAccessDenied;
    case EDQUOT:
    case EFBIG:
    case ENOSPC:
      return Status::kDiskFull;
    case E2BIG:
      return Status::kFileSystemLimitation;
    case EMFILE:
    case EMLINK:
    case ENFILE:
    case ENOMEM:
      return Status::kInsufficientResources;
    default:
      return Status::kUnexpectedIoError;
  }
}

}  // namespace godwit::files
