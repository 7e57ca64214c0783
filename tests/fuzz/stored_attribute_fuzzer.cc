// Decodes and uses the daemon's own extended attributes, which a user can also write directly on
// the storage.

#include "base/check.h"
#include "file_store/cache_owner_format.h"
#include "file_store/explicit_time.h"

namespace godwit::files {
namespace {

void CheckCacheOwners(std::string_view input) {
  CacheOwnerList owners(input);
  GODWIT_CHECK(input.starts_with(owners.Encode()), "encoding changes the cache owners");
  const records::Guid key{};
  owners.DetectDirectChange({});
  const std::uint32_t grant_id = owners.AddOwner(key, /*is_caching=*/true, input.size());
  GODWIT_CHECK(owners.GetLostCache(key, grant_id) == records::LostCache::kValid,
               "the writes of a new cache owner are not valid");
  owners.RecordChange(std::nullopt);
  GODWIT_CHECK(owners.GetLostCache(key, grant_id) == records::LostCache::kOutdated,
               "another client's change leaves cached writes valid");
}

void CheckExplicitTime(std::string_view input) {
  const FileMetadata file{.modification_time = FileTime(1'800'000'000, 0)};
  const auto record = DecodeExplicitTime(std::string(input));
  GODWIT_CHECK(!record || record->CorrectTime(file) <= file.modification_time,
               "a correction raises the modification time");
}

}  // namespace
}  // namespace godwit::files

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  godwit::files::CheckCacheOwners(input);
  godwit::files::CheckExplicitTime(input);
  return 0;
}
