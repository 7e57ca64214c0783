#include "file_store/stream_format.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/split.hpp>
#include <fmt/format.h>

#include "base/parse_integer.h"
#include "file_store/names.h"

namespace godwit::files {
namespace {

constexpr std::string_view kDataType = ":$DATA";
// Has the new name of a stream, and then the names that its rename removes, separated by slashes.
// The rename has taken effect if the new name has the data of the first of those.
constexpr char kStreamRenameKey[] = "user.godwit.stream_rename";
constexpr std::size_t kMaxExtentCount = kMaxStreamSize / kMaxExtendedAttributeSize;
constexpr std::size_t kMaxStreamNameSize =
    kMaxExtendedAttributeKeySize - kStreamKeyPrefix.size() - kDataType.size();

// The first attribute of a stream, without the byte that counts the extents.
struct Anchor {
  // An extent is as large as the whole anchor, unless it is the last.
  std::uint64_t GetExtentSize() const { return data.size() + 1; }

  std::string data;
  std::size_t extent_count = 0;
};

// Extents count from 1. Samba's key has no room for the longest names.
std::string MakeExtentKey(std::string_view name, std::size_t number) {
  std::string key = fmt::format("{}{}.{}{}", kStreamExtentKeyPrefix, number, name, kDataType);
  if (key.size() <= kMaxExtendedAttributeKeySize) return key;
  return fmt::format("user.godwit.{}.{}", number, name);
}

SystemResult<std::string> ReadPart(const ExtendedAttributes& file, const std::string& key) {
  return file.ReadValue(key.c_str()).map([](std::optional<std::string> value) {
    return std::move(value).value_or("");
  });
}

SystemResult<Anchor> ReadAnchor(const ExtendedAttributes& file, std::string_view name) {
  return ReadPart(file, MakeAnchorKey(name)).map([](std::string value) {
    if (value.empty()) return Anchor();
    const auto extent_count = static_cast<unsigned char>(value.back());
    value.pop_back();
    return Anchor{std::move(value), extent_count};
  });
}

std::size_t CountExtents(std::string_view data) { return data.size() / kMaxExtendedAttributeSize; }

std::string_view GetExtent(std::string_view data, std::size_t number) {
  const std::size_t offset = std::min(number * kMaxExtendedAttributeSize - 1, data.size());
  return data.substr(offset, kMaxExtendedAttributeSize);
}

// Removes the extents above `count`. Requires: `file` lists them.
SystemResult<> RemoveExtents(const ExtendedAttributes& file, std::string_view name,
                             std::size_t count) {
  for (std::size_t number = kMaxExtentCount; number > count; --number) {
    const SystemResult<> removed = file.RemoveValue(MakeExtentKey(name, number).c_str());
    if (!removed) return removed;
  }
  return {};
}

SystemResult<> RemoveParts(const ExtendedAttributes& file, std::string_view name) {
  return file.RemoveValue(MakeAnchorKey(name).c_str()).and_then([&] {
    return RemoveExtents(file, name, 0);
  });
}

// Returns the names that a rename has yet to remove, with its source last.
SystemResult<std::vector<std::string>> ListObsoleteNames(const ExtendedAttributes& file) {
  const auto value = ReadPart(file, kStreamRenameKey);
  if (!value) return Fail(value.error());
  std::vector<std::string> names;
  boost::split(names, *value, [](char character) { return character == '/'; });
  if (names.size() < 2 || !file.HasKey(MakeAnchorKey(names[0])) ||
      !file.HasKey(MakeAnchorKey(names[1])))
    return {};
  const auto copy = ReadStream(file, names[0], locking::MakeUnboundedRange(0));
  const auto data = ReadStream(file, names[1], locking::MakeUnboundedRange(0));
  if (!copy || !data) return Fail(copy ? data.error() : copy.error());
  if (*copy != *data) return {};
  return std::vector(names.rbegin(), names.rend() - 1);
}

SystemResult<std::vector<std::string_view>> ListCurrentNames(const ExtendedAttributes& file) {
  return ListObsoleteNames(file).map([&](const std::vector<std::string>& obsolete_names) {
    std::vector<std::string_view> names = GetStreamNames(file);
    for (const std::string& name : obsolete_names) std::erase(names, name);
    return names;
  });
}

// The storage limits a file's attributes, and then gives the error of a full volume.
std::errc ClassifyWriteError(const ExtendedAttributes& file, std::errc error) {
  constexpr std::uint64_t kMinAvailableBytes = std::uint64_t{1} << 20;
  if (error == std::errc::result_out_of_range) return kFileSystemLimitError;
  if (error != std::errc::no_space_on_device) return error;
  const auto usage = file.GetFileSystem().GetSpaceUsage(file.GetFile());
  return usage && usage->available_bytes >= kMinAvailableBytes ? kFileSystemLimitError : error;
}

SystemResult<> WriteParts(const ExtendedAttributes& file, std::string_view name,
                          std::string_view data, std::string_view previous_data) {
  const std::size_t count = CountExtents(data);
  const auto write_anchor = [&] {
    std::string anchor(data.substr(0, kMaxExtendedAttributeSize - 1));
    anchor.push_back(static_cast<char>(count));
    return file.WriteValue(MakeAnchorKey(name).c_str(), anchor);
  };
  // No anchor counts an extent that follows a short one.
  const bool is_shortened = count < CountExtents(previous_data);
  SystemResult<> written = is_shortened ? write_anchor() : SystemResult<>();
  // The new ones come first, so a stream that exceeds a limit stays as it is.
  for (std::size_t number = count; number > 0 && written; --number) {
    if (GetExtent(data, number) != GetExtent(previous_data, number))
      written = file.WriteValue(MakeExtentKey(name, number).c_str(), GetExtent(data, number));
  }
  return is_shortened ? written : written.and_then(write_anchor);
}

SystemResult<> StoreStream(const ExtendedAttributes& file, std::string_view name,
                           std::string_view data, std::string_view previous_data) {
  const std::size_t previous_count = CountExtents(previous_data);
  if (!data.empty() && file.HasKey(MakeExtentKey(name, 1))) {
    const auto anchor = ReadAnchor(file, name);
    if (!anchor) return Fail(anchor.error());
    // Samba can be configured for other sizes, whose conversion a crash could interrupt.
    if (anchor->extent_count > 0 && anchor->GetExtentSize() != kMaxExtendedAttributeSize)
      return Fail(kFileSystemLimitError);
  }
  std::vector keys{MakeAnchorKey(name)};
  for (std::size_t number = previous_count + 1; number <= CountExtents(data); ++number)
    keys.push_back(MakeExtentKey(name, number));
  if (const SystemResult<> checked = file.CheckNewKeys(keys); !checked) return checked;
  const SystemResult<> written = WriteParts(file, name, data, previous_data);
  if (written) return RemoveExtents(file, name, CountExtents(data));
  // An error can follow the effect, so only the stored anchor shows which extents are unused.
  if (CountExtents(data) > previous_count) {
    std::ignore = file.ListAgain().and_then([&](const ExtendedAttributes& current) {
      return ReadAnchor(current, name).and_then([&](const Anchor& anchor) {
        return RemoveExtents(current, name, anchor.extent_count);
      });
    });
  }
  return Fail(ClassifyWriteError(file, written.error()));
}

}  // namespace

std::string MakeAnchorKey(std::string_view name) {
  return std::string(kStreamKeyPrefix).append(name).append(kDataType);
}

std::vector<std::string_view> GetStreamNames(const ExtendedAttributes& file) {
  std::vector<std::string_view> names;
  for (std::string_view key : file.GetKeys()) {
    if (!key.starts_with(kStreamKeyPrefix) || !key.ends_with(kDataType)) continue;
    key.remove_prefix(kStreamKeyPrefix.size());
    if (key.size() > kDataType.size())
      names.push_back(key.substr(0, key.size() - kDataType.size()));
  }
  return names;
}

std::optional<StreamPath> ParseStreamPath(std::string_view path) {
  const std::size_t colon = path.find(':');
  if (colon == std::string_view::npos) return StreamPath{path};
  StreamPath parts{path.substr(0, colon), path.substr(colon + 1)};
  parts.has_data_type = boost::iends_with(parts.stream, kDataType);
  if (parts.has_data_type) parts.stream.remove_suffix(kDataType.size());
  constexpr std::string_view kForbiddenCharacters{"/:\\\0", 4};
  if ((parts.stream.empty() && !parts.has_data_type) || parts.stream.size() > kMaxStreamNameSize ||
      parts.stream.find_first_of(kForbiddenCharacters) != std::string_view::npos) {
    return std::nullopt;
  }
  return parts;
}

SystemResult<std::optional<std::string>> FindStream(const ExtendedAttributes& file,
                                                    std::string_view name) {
  if (!file.CanListKeys() && file.HasKey(MakeAnchorKey(name))) return std::string(name);
  const auto names = ListCurrentNames(file);
  if (!names) return Fail(names.error());
  if (std::ranges::find(*names, name) != names->end()) return std::string(name);
  const std::string folded_name = FoldName(name);
  for (const std::string_view stored_name : *names) {
    if (FoldName(stored_name) == folded_name) return std::string(stored_name);
  }
  return std::nullopt;
}

SystemResult<std::vector<StreamInfo>> ListStreams(const ExtendedAttributes& file) {
  const auto names = ListCurrentNames(file);
  if (!names) return Fail(names.error());
  std::vector<StreamInfo> streams;
  for (const std::string_view name : *names) {
    const auto size = ReadStreamSize(file, name);
    if (!size) return Fail(size.error());
    // Samba can store such names. FindStream accepts the escaped form.
    const bool needs_escape = std::ranges::any_of(
        name, [](unsigned char byte) { return byte == ':' || byte == '\\' || byte >= 0x80; });
    streams.push_back({needs_escape ? EscapeName(name) : std::string(name), *size});
  }
  return streams;
}

SystemResult<std::string> ReadStream(const ExtendedAttributes& file, std::string_view name,
                                     locking::ByteRange range) {
  const auto anchor = ReadAnchor(file, name);
  if (!anchor) return Fail(anchor.error());
  std::string data;
  const auto append_part = [&](std::string_view part, std::uint64_t offset) {
    part.remove_prefix(
        std::min<std::uint64_t>(std::max(range.offset, offset) - offset, part.size()));
    data.append(part.substr(0, range.length - data.size()));
  };
  append_part(anchor->data, 0);
  const std::uint64_t extent_size = anchor->GetExtentSize();
  for (std::size_t number = 1; number <= anchor->extent_count && data.size() < range.length;
       ++number) {
    const std::uint64_t offset = number * extent_size - 1;
    if (offset + extent_size <= range.offset) continue;
    const auto extent = ReadPart(file, MakeExtentKey(name, number));
    if (!extent) return extent;
    append_part(*extent, offset);
    if (extent->size() < extent_size) break;
  }
  return data;
}

SystemResult<std::uint64_t> ReadStreamSize(const ExtendedAttributes& file, std::string_view name) {
  const auto anchor = ReadAnchor(file, name);
  if (!anchor) return Fail(anchor.error());
  // Samba's interrupted write can leave fewer extents than its anchor counts.
  for (std::size_t number = anchor->extent_count; number > 0; --number) {
    const auto extent = ReadPart(file, MakeExtentKey(name, number));
    if (!extent) return Fail(extent.error());
    if (!extent->empty()) return number * anchor->GetExtentSize() - 1 + extent->size();
  }
  return anchor->data.size();
}

SystemResult<> WriteStream(const ExtendedAttributes& file, std::string_view name,
                           std::string_view data, std::string_view previous_data) {
  return CompleteStreamRename(file).and_then(
      [&] { return StoreStream(file, name, data, previous_data); });
}

SystemResult<> BeginStreamRename(const ExtendedAttributes& file, const std::string& name,
                                 const std::string& new_name, const std::string& replaced_name) {
  std::string names = new_name + '/' + name;
  if (!replaced_name.empty() && replaced_name != new_name) names += '/' + replaced_name;
  const auto data = CompleteStreamRename(file).and_then(
      [&] { return ReadStream(file, name, locking::MakeUnboundedRange(0)); });
  if (!data) return Fail(data.error());
  if (const SystemResult<> marked = file.WriteValue(kStreamRenameKey, names); !marked)
    return Fail(ClassifyWriteError(file, marked.error()));
  const SystemResult<> copied = StoreStream(file, new_name, *data, {});
  if (!copied) std::ignore = file.ListAgain().and_then(CompleteStreamRename);
  return copied;
}

SystemResult<> CompleteStreamRename(const ExtendedAttributes& file) {
  const auto names = ListObsoleteNames(file);
  if (!names) return Fail(names.error());
  for (const std::string& name : *names) {
    if (const SystemResult<> removed = RemoveParts(file, name); !removed) return removed;
  }
  return file.RemoveValue(kStreamRenameKey);
}

SystemResult<> RemoveStream(const ExtendedAttributes& file, std::string_view name) {
  return CompleteStreamRename(file).and_then([&] { return RemoveParts(file, name); });
}

SystemResult<> RemoveAllStreams(const ExtendedAttributes& file) {
  for (const std::string_view name : GetStreamNames(file)) {
    if (const SystemResult<> removed = RemoveStream(file, name); !removed) return removed;
  }
  return {};
}

}  // namespace godwit::files
