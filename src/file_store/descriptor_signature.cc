#include "file_store/descriptor_signature.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "access/ntacl_attribute.h"
#include "base/check.h"
#include "base/wire_structure.h"
#include "file_store/stored_permissions.h"

namespace godwit::files {
namespace {

using access::kNtaclSignatureOffset;
using access::kNtaclSignatureSize;
using std::errc;

DescriptorKeySource* key_source = nullptr;

// Any other error would seem to concern the file whose descriptor needs the key.
SystemResult<DescriptorKey> GetKey(FileSystem& file_system) {
  if (key_source == nullptr) return Fail(kMissingKeyError);
  return key_source->GetKey(file_system).map_error([](errc) { return errc::io_error; });
}

// It covers the inode number, so that it applies to no other file.
std::string ComputeSignature(const DescriptorKey& key, const ExtendedAttributes& file,
                             std::string value) {
  value.replace(kNtaclSignatureOffset, kNtaclSignatureSize, kNtaclSignatureSize, '\0');
  AppendStructure(value, Le64(file.GetMetadata().inode));
  std::string signature(kNtaclSignatureSize, '\0');
  GODWIT_CHECK(HMAC(EVP_sha256(), key.secret.data(), static_cast<int>(key.secret.size()),
                    reinterpret_cast<const unsigned char*>(value.data()), value.size(),
                    reinterpret_cast<unsigned char*>(signature.data()), nullptr) != nullptr,
               "HMAC-SHA256 has failed");
  return signature;
}

bool IsEqualSignature(std::string_view stored, std::string_view expected) {
  return stored.size() == expected.size() &&
         CRYPTO_memcmp(stored.data(), expected.data(), expected.size()) == 0;
}

// Rewriting the value itself could undo another node's change, since a reader holds no lock.
SystemResult<> StoreSeparateSignature(const ExtendedAttributes& file, std::string_view signature) {
  FileSystem& file_system = file.GetFileSystem();
  return file.OpenFile().and_then([&](const ScopedDescriptor& descriptor) {
    return file_system.GetMetadata(*descriptor).and_then([&](const FileMetadata& metadata) {
      if (metadata.inode != file.GetMetadata().inode) return SystemResult<>();
      return file_system.WriteExtendedAttribute(*descriptor, "", kSeparateSignatureKey, signature);
    });
  });
}

}  // namespace

void SetDescriptorKeySource(DescriptorKeySource* source) { key_source = source; }

SystemResult<std::string> SignNtacl(const ExtendedAttributes& file, std::string value) {
  const auto key = GetKey(file.GetFileSystem());
  if (!key) return Fail(key.error());
  return value.replace(kNtaclSignatureOffset, kNtaclSignatureSize,
                       ComputeSignature(*key, file, value));
}

SystemResult<bool> AuthenticateNtacl(const ExtendedAttributes& file, std::string_view value) {
  const auto key = GetKey(file.GetFileSystem());
  if (!key) return Fail(key.error());
  const std::string signature = ComputeSignature(*key, file, std::string(value));
  if (IsEqualSignature(value.substr(kNtaclSignatureOffset, kNtaclSignatureSize), signature))
    return true;
  const auto stored = file.ReadValue(kSeparateSignatureKey);
  if (!stored) return Fail(stored.error());
  if (IsEqualSignature(stored->value_or(""), signature)) return true;
  // Neither a new value nor the chmod that would activate one leaves the change time as it is.
  if (file.GetMetadata().change_time > key->creation_time) return false;
  std::ignore = StoreSeparateSignature(file, signature);  // A snapshot needs none.
  return true;
}

SystemResult<> SignEarlierDescriptor(FileSystem& file_system, Descriptor directory) {
  return ExtendedAttributes::List(file_system, directory).and_then([](const auto& attributes) {
    if (!attributes.HasKey(kUnprivilegedNtaclKey)) return SystemResult<>();
    return ReadPermissions(attributes).map([](const FilePermissions&) {});
  });
}

}  // namespace godwit::files
