#pragma once

// The one-shot OpenSSL primitives of a logon.

#include <cstddef>
#include <string>
#include <string_view>

namespace godwit::frontend::smb {

std::string ComputeMd5(std::string_view data);
std::string ComputeSha512(std::string_view data);
std::string ComputeHmacMd5(std::string_view key, std::string_view data);
std::string ApplyRc4(std::string_view key, std::string_view data);

// SP 800-108 in counter mode with HMAC-SHA256 (MS-SMB2 3.1.4.2).
std::string DeriveKey(std::string key, std::string label, std::string context, std::size_t size);

// The protocols hash their constant strings with the null terminator.
inline std::string AddTerminator(std::string_view text) { return std::string(text) + '\0'; }

}  // namespace godwit::frontend::smb
