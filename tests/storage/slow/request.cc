#include "storage/slow/request.h"

#include <array>
#include <cstring>

namespace godwit::slow_storage {
namespace {

constexpr auto kOperationNames = [] {
  std::array<std::string_view, kOpcodeLimit> names;
  names[FUSE_CREATE] = "create";
  names[FUSE_FALLOCATE] = "fallocate";
  names[FUSE_FLUSH] = "flush";
  names[FUSE_FSYNC] = "fsync";
  names[FUSE_FSYNCDIR] = "fsyncdir";
  names[FUSE_GETATTR] = "getattr";
  names[FUSE_GETXATTR] = "getxattr";
  names[FUSE_LINK] = "link";
  names[FUSE_LISTXATTR] = "listxattr";
  names[FUSE_LOOKUP] = "lookup";
  names[FUSE_MKDIR] = "mkdir";
  names[FUSE_OPEN] = "open";
  names[FUSE_OPENDIR] = "opendir";
  names[FUSE_READ] = "read";
  names[FUSE_READDIR] = "readdir";
  names[FUSE_READLINK] = "readlink";
  names[FUSE_RELEASE] = "release";
  names[FUSE_RELEASEDIR] = "releasedir";
  names[FUSE_REMOVEXATTR] = "removexattr";
  names[FUSE_RENAME] = "rename";
  names[FUSE_RENAME2] = "rename";
  names[FUSE_RMDIR] = "rmdir";
  names[FUSE_SETATTR] = "setattr";
  names[FUSE_SETXATTR] = "setxattr";
  names[FUSE_STATFS] = "statfs";
  names[FUSE_SYMLINK] = "symlink";
  names[FUSE_UNLINK] = "unlink";
  names[FUSE_WRITE] = "write";
  return names;
}();

}  // namespace

const char* Request::GetEntryName() const {
  switch (GetHeader().opcode) {
    case FUSE_LOOKUP:
    case FUSE_RMDIR:
    case FUSE_SYMLINK:
    case FUSE_UNLINK:
      return GetBody();
    case FUSE_CREATE:
      return GetBody(sizeof(fuse_create_in));
    case FUSE_LINK:
      return GetBody(sizeof(fuse_link_in));
    case FUSE_MKDIR:
      return GetBody(sizeof(fuse_mkdir_in));
    case FUSE_RENAME:
      return GetBody(sizeof(fuse_rename_in));
    case FUSE_RENAME2:
      return GetBody(sizeof(fuse_rename2_in));
    default:
      return nullptr;
  }
}

std::optional<Request::Entry> Request::GetRenameTarget() const {
  if (GetHeader().opcode != FUSE_RENAME && GetHeader().opcode != FUSE_RENAME2) return std::nullopt;
  const char* source_name = GetEntryName();
  // fuse_rename2_in starts with the member of fuse_rename_in.
  return Entry{GetArguments<fuse_rename_in>().newdir, source_name + std::strlen(source_name) + 1};
}

std::string_view GetOperationName(std::uint32_t opcode) {
  return opcode < kOpcodeLimit ? kOperationNames[opcode] : std::string_view();
}

}  // namespace godwit::slow_storage
