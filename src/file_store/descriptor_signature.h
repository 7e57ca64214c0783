#pragma once

// Whoever can write a file directly on the storage can set its kUnprivilegedNtaclKey. So a daemon
// that runs as root signs each value for its file, with a key in the cluster directory. See
// docs/permissions.md. The functions with a file run inside a Storage job.

#include <cerrno>
#include <string>
#include <string_view>

#include "effects/descriptor_key.h"
#include "file_store/extended_attributes.h"

namespace godwit::files {

// The process has no DescriptorKeySource. If that fails, the functions below return io_error.
inline constexpr std::errc kMissingKeyError{ENOKEY};

// Like its user ID, the key belongs to the process, which calls this before any job needs the key.
void SetDescriptorKeySource(DescriptorKeySource* source);

// Requires: `value` is a result of EncodeNtacl with a digest.
SystemResult<std::string> SignNtacl(const ExtendedAttributes& file, std::string value);

// Returns true if `value` is signed for `file`, or if that file has not changed since the key's
// creation. It then stores kSeparateSignatureKey, which outlasts the file's next change.
// Requires: `value` has a digest, and was read after the metadata of `file`.
SystemResult<bool> AuthenticateNtacl(const ExtendedAttributes& file, std::string_view value);

// Precedes a change that the daemon makes to a share's root without reading its permissions. That
// advances the change time, after which a descriptor from before the key could not be signed.
SystemResult<> SignEarlierDescriptor(FileSystem& file_system, Descriptor directory);

}  // namespace godwit::files
