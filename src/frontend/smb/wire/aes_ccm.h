#pragma once

#include <memory>
#include <string_view>

#include "platform/tls/aead.h"

namespace godwit::frontend::smb {

// AES-CCM as SMB uses it: with the first 11 bytes of each nonce. `key` has 16 or 32 bytes.
std::unique_ptr<platform::Aead> CreateAesCcm(std::string_view key);

}  // namespace godwit::frontend::smb
