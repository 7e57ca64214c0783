#pragma once

// Named streams in the format of Samba's streams_xattr module: the extended attribute
// "user.DosStream.NAME:$DATA" has the start of the stream's data, and one byte that counts the
// *extents* "user.DosStreamExt.N.NAME:$DATA" with the rest. The functions with an
// ExtendedAttributes run inside a Storage job.

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "file_store/extended_attributes.h"
#include "file_store/types.h"

namespace godwit::files {

inline constexpr std::string_view kStreamKeyPrefix = "user.DosStream.";
inline constexpr std::string_view kStreamExtentKeyPrefix = "user.DosStreamExt.";
inline constexpr std::size_t kMaxStreamSize = 256 * kMaxExtendedAttributeSize - 1;

inline constexpr std::errc kFileSystemLimitError = std::errc::argument_list_too_long;

// A client's name of a file or of one of its streams.
struct StreamPath {
  std::string_view file;
  std::string_view stream;     // Empty for the file itself.
  bool has_data_type = false;  // It ends in ":$DATA", so it cannot name a directory itself.
};

// Splits "FILE:STREAM:$DATA", whose last part is optional. Returns nullopt for invalid syntax.
std::optional<StreamPath> ParseStreamPath(std::string_view path);

// Returns the key of the attribute that has the start of the stream's data.
std::string MakeAnchorKey(std::string_view name);

// Returns the stored spelling of the stream whose name equals `name` without case.
SystemResult<std::optional<std::string>> FindStream(const ExtendedAttributes& file,
                                                    std::string_view name);
// Includes the names that a rename has yet to remove.
std::vector<std::string_view> GetStreamNames(const ExtendedAttributes& file);
SystemResult<std::vector<StreamInfo>> ListStreams(const ExtendedAttributes& file);

// An absent stream is empty.
SystemResult<std::string> ReadStream(const ExtendedAttributes& file, std::string_view name,
                                     locking::ByteRange range);
SystemResult<std::uint64_t> ReadStreamSize(const ExtendedAttributes& file, std::string_view name);
// Writes only the parts that differ from `previous_data`, which is the whole stream, or can be
// empty if `data` is. Fails with kFileSystemLimitError if the file has no room on a volume that
// has.
SystemResult<> WriteStream(const ExtendedAttributes& file, std::string_view name,
                           std::string_view data, std::string_view previous_data = {});
// The first half of a rename, after which the stream appears to have only `new_name`, whatever
// fails. `replaced_name` is the stored spelling of the target, or empty. The next change of any of
// the file's streams completes the rename.
SystemResult<> BeginStreamRename(const ExtendedAttributes& file, const std::string& name,
                                 const std::string& new_name, const std::string& replaced_name);
SystemResult<> CompleteStreamRename(const ExtendedAttributes& file);
SystemResult<> RemoveStream(const ExtendedAttributes& file, std::string_view name);
SystemResult<> RemoveAllStreams(const ExtendedAttributes& file);

}  // namespace godwit::files
