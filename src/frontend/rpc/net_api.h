#pragma once

// What the calls of srvsvc and wkssvc have in common: each returns flat structures, whose layout a
// *level* selects, and a Win32 error code.

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/status.h"
#include "frontend/rpc/ndr.h"

namespace godwit::frontend::rpc {

enum class NetError : std::uint16_t {
  kSuccess = 0,
  kAccessDenied = 5,
  kWriteFault = 29,
  kInvalidParameter = 87,
  kInvalidLevel = 124,
  kRetry = 1237,
  kShareNotFound = 2310,
  kClientNotFound = 2312,
  kFileIdNotFound = 2314,
};

inline constexpr std::uint32_t kWindowsNtPlatform = 500;
inline constexpr std::uint32_t kMajorVersion = 10;  // The first with SMB 3.1.1.

struct ByteArray {
  std::string bytes;
};

// Each but the integer is a pointer.
using Field = std::variant<std::uint32_t, std::string, ByteArray, std::nullptr_t>;
using Structure = std::vector<Field>;
using StructureList = Result<std::vector<Structure>, NetError>;

// Returns "" for a null pointer.
std::string ReadOptionalString(NdrReader& reader);
// Returns `name` without its leading backslashes.
std::string ReadComputerName(NdrReader& reader);

// The last arguments of an enumeration.
struct Enumeration {
  std::uint32_t level = 0;
  bool has_resume_handle = false;
};

Enumeration ReadEnumeration(NdrReader& reader);

// These encode a call's response. An enumeration has all structures, whatever size the client
// prefers. EncodeInformation requires one structure or an error.
std::string EncodeEnumeration(const Enumeration& request, const StructureList& structures);
std::string EncodeInformation(std::uint32_t level, const StructureList& structures);
std::string EncodeError(NetError error);

}  // namespace godwit::frontend::rpc
