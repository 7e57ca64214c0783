#pragma once

// Named streams in the format of Samba's streams_xattr module: the extended attribute
// "user.DosStream.NAME:$DATA" has the stream's data and a zero byte. The functions with an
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
inline constexpr std::size_t kMaxStreamSize = kMaxExtendedAttributeSize - 1;

// A client's name of a file or of one of its streams.
struct StreamPath {
  std::string_view file;
  std::string_view stream;     // Empty for the file itself.
  bool has_data_type = false;  // It ends in ":$DATA", so it cannot name a directory itself.
};

// Splits "FILE:STREAM:$DATA", whose last part is optional. Returns nullopt for invalid syntax.
std::optional<StreamPath> ParseStreamPath(std::string_view path);

// Returns the stored spelling of the stream whose name equals `name` without case.
std::optional<std::string> FindStream(const ExtendedAttributes& file, std::string_view name);
std::vector<std::string_view> GetStreamNames(const ExtendedAttributes& file);
SystemResult<std::vector<StreamInfo>> ListStreams(const ExtendedAttributes& file);

// An absent stream is empty.
SystemResult<std::string> ReadStream(const ExtendedAttributes& file, std::string_view name);
SystemResult<> WriteStream(const ExtendedAttributes& file, std::string_view name, std::string data);
SystemResult<> RemoveStream(const ExtendedAttributes& file, std::string_view name);
SystemResult<> RemoveAllStreams(const ExtendedAttributes& file);

}  // namespace godwit::files
