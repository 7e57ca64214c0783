#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "effects/file_system.h"

namespace godwit::files {

inline constexpr char kNtaclKey[] = "security.NTACL";
// For a daemon that cannot write kNtaclKey, which takes precedence.
inline constexpr char kUnprivilegedNtaclKey[] = "user.NTACL";
inline constexpr char kSeparateSignatureKey[] = "user.godwit.ntacl_signature";
inline constexpr char kAccessAclKey[] = "system.posix_acl_access";
inline constexpr char kDefaultAclKey[] = "system.posix_acl_default";
inline constexpr char kDosAttributeKey[] = "user.DOSATTRIB";
inline constexpr char kArchivedTimeKey[] = "user.godwit.archived_time";
inline constexpr char kCacheOwnersKey[] = "user.godwit.cache_owners";
// Version 0.1.0 wrote this one. It takes precedence until the next change removes it.
inline constexpr char kFirstFormatKey[] = "user.godwit.attributes";

inline constexpr std::size_t kMaxExtendedAttributeKeySize = 255;

// A subset of the keys whose values describe a file to a lookup, with one bit for each.
using KeySet = std::uint16_t;

// The keys whose values a caller expects to read. The strings outlive the ExtendedAttributes.
using ExpectedKeys = absl::InlinedVector<const char*, 4>;

// What a concurrent change can precede and follow, of the calls that run at once.
enum class ReadOrder : std::uint8_t {
  kAny,            // For the holder of the attribute lock, and a caller that reads no permissions.
  kMetadataFirst,  // No key or value is older than the change time.
};

// The extended attributes of one file, inside a Storage job. One call lists their keys, so an
// absent attribute costs none. Symbolic links and special files have none.
class ExtendedAttributes {
 public:
  // `metadata` describes `name` in `directory`, or `directory` itself if `name` is empty.
  static SystemResult<ExtendedAttributes> List(FileSystem& file_system, Descriptor directory,
                                               std::string name, const FileMetadata& metadata);

  // Lists the attributes of `file`, after reading its metadata.
  static SystemResult<ExtendedAttributes> List(FileSystem& file_system, Descriptor file);

  // The same, but it reads the metadata, the keys and the values of `expected_keys` at once. If
  // `order` needs that, it reads the last two again after a change that this host has not seen.
  // Where the host caches attributes, it is List.
  static SystemResult<ExtendedAttributes> Fetch(FileSystem& file_system, Descriptor file,
                                                const ExpectedKeys& expected_keys,
                                                ReadOrder order = ReadOrder::kAny);

  // For a caller that reads the permissions and the stored attributes: Fetch with kMetadataFirst,
  // and then the remaining values of a lookup at once.
  static SystemResult<ExtendedAttributes> Prefetch(FileSystem& file_system, Descriptor file,
                                                   KeySet expected_keys);

  // For a caller that reads the stored attributes.
  static SystemResult<ExtendedAttributes> PrefetchInfo(FileSystem& file_system, Descriptor file) {
    return Fetch(file_system, file, {kDosAttributeKey});
  }

  // For a file that the caller has created, and so knows to have no other keys that matter.
  static ExtendedAttributes AssumeKeys(FileSystem& file_system, Descriptor file,
                                       const FileMetadata& metadata, std::vector<std::string> keys);

  // Returns the same file's current metadata and keys.
  SystemResult<ExtendedAttributes> ListAgain() const;

  // Opens the file in OpenMode::kPath. If it was listed by its name, that can have another file
  // now.
  SystemResult<ScopedDescriptor> OpenFile() const;

  const FileMetadata& GetMetadata() const { return metadata_; }
  FileSystem& GetFileSystem() const { return *file_system_; }

  const std::vector<std::string>& GetKeys() const { return keys_; }
  // If false, GetKeys has only those of the constants above that exist, and HasKey makes a call for
  // any other.
  bool CanListKeys() const { return can_list_keys_; }
  bool HasKey(std::string_view key) const;
  // Fails with argument_list_too_long if Linux could no longer list the keys after a client has
  // added `keys`.
  SystemResult<> CheckNewKeys(std::span<const std::string> keys) const;
  KeySet GetKeySet() const;
  bool HasDescriptor() const { return HasKey(kNtaclKey) || HasKey(kUnprivilegedNtaclKey); }

  SystemResult<std::optional<std::string>> ReadValue(const char* key) const;

  // Whether the storage has the namespace of kNtaclKey, and this daemon may write it.
  bool CanWriteSecurityNamespace() const;

  // These require that the file was listed by its own descriptor.
  Descriptor GetFile() const { return directory_; }
  SystemResult<> WriteValue(const char* key, std::string_view value) const;
  SystemResult<> RemoveValue(const char* key) const;  // Does nothing unless `key` was listed.

 private:
  ExtendedAttributes(FileSystem& file_system, Descriptor directory, std::string name,
                     const FileMetadata& metadata)
      : file_system_(&file_system),
        directory_(directory),
        name_(std::move(name)),
        metadata_(metadata) {}

  struct Value {
    const char* key;
    SystemResult<std::string> data;
  };

  SystemResult<> SetKeys(SystemResult<std::vector<std::string>> keys);
  SystemResult<> ProbeKeys();
  void DiscardValue(std::string_view key) const;
  void FetchValue(FileSystem& file_system, Value& value) const;
  SystemResult<> RunWithWritePermission(const auto& change) const;

  FileSystem* file_system_;
  Descriptor directory_;
  std::string name_;
  FileMetadata metadata_;
  std::vector<std::string> keys_;
  mutable std::vector<Value> values_;  // Those that Fetch has read, until they are changed.
  bool can_list_keys_ = true;
};

}  // namespace godwit::files
