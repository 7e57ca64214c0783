#include "file_store/stream_format.h"

#include <boost/algorithm/string/predicate.hpp>

#include "file_store/names.h"

namespace godwit::files {
namespace {

constexpr std::string_view kDataType = ":$DATA";
constexpr std::size_t kMaxStreamNameSize =
    kMaxExtendedAttributeKeySize - kStreamKeyPrefix.size() - kDataType.size();

std::string MakeKey(std::string_view name) {
  return std::string(kStreamKeyPrefix).append(name).append(kDataType);
}

}  // namespace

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

std::optional<std::string> FindStream(const ExtendedAttributes& file, std::string_view name) {
  if (file.HasKey(MakeKey(name))) return std::string(name);
  const std::string folded_name = FoldName(name);
  for (const std::string_view stored_name : GetStreamNames(file)) {
    if (FoldName(stored_name) == folded_name) return std::string(stored_name);
  }
  return std::nullopt;
}

SystemResult<std::vector<StreamInfo>> ListStreams(const ExtendedAttributes& file) {
  std::vector<StreamInfo> streams;
  for (const std::string_view name : GetStreamNames(file)) {
    const auto data = ReadStream(file, name);
    if (!data) return Fail(data.error());
    streams.push_back({std::string(name), data->size()});
  }
  return streams;
}

SystemResult<std::string> ReadStream(const ExtendedAttributes& file, std::string_view name) {
  return file.ReadValue(MakeKey(name).c_str()).map([](std::optional<std::string> value) {
    if (!value || value->empty()) return std::string();
    value->pop_back();
    return *std::move(value);
  });
}

SystemResult<> WriteStream(const ExtendedAttributes& file, std::string_view name,
                           std::string data) {
  data.push_back('\0');
  return file.WriteValue(MakeKey(name).c_str(), data);
}

SystemResult<> RemoveStream(const ExtendedAttributes& file, std::string_view name) {
  return file.RemoveValue(MakeKey(name).c_str());
}

SystemResult<> RemoveAllStreams(const ExtendedAttributes& file) {
  for (const std::string_view name : GetStreamNames(file)) {
    if (const SystemResult<> removed = RemoveStream(file, name); !removed) return removed;
  }
  return {};
}

}  // namespace godwit::files
