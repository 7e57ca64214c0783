#include "frontend/rpc/srvsvc.h"

#include <algorithm>
#include <vector>

#include "file_store/names.h"
#include "frontend/rpc/ndr.h"

namespace godwit::frontend::rpc {
namespace {

enum class Operation : std::uint16_t { kShareEnum = 15, kShareGetInfo = 16, kServerGetInfo = 21 };

// Win32 error codes.
constexpr std::uint32_t kAccessDenied = 5;
constexpr std::uint32_t kInvalidLevel = 124;
constexpr std::uint32_t kShareNotFound = 2310;

constexpr std::string_view kIpcShareName = "IPC$";
constexpr std::uint32_t kDiskShareType = 0;
constexpr std::uint32_t kIpcShareType = 0x80000003;
constexpr std::uint32_t kShareFlagsLevel = 1005;

// These levels have the share's path on the server, which Windows shows only to administrators.
bool IsRestrictedShareLevel(std::uint32_t level) {
  return level == 2 || level == 502 || level == 503;
}

bool IsShareListLevel(std::uint32_t level) { return level == 0 || level == 1 || level == 501; }

// Writes an array of SHARE_INFO_0, _1 or _501: first the structures, then their strings.
void WriteShares(NdrWriter& writer, std::uint32_t level, std::span<const std::string> names) {
  for (const std::string& name : names) {
    writer.WritePointer();
    if (level == 0) continue;
    writer.WriteInteger(name == kIpcShareName ? kIpcShareType : kDiskShareType);
    writer.WritePointer();
    if (level == 501) writer.WriteInteger(0);  // The flags.
  }
  for (const std::string& name : names) {
    writer.WriteString(name);
    if (level != 0) writer.WriteString("");  // The remark.
  }
}

// Returns all shares at once, whatever size the client prefers.
void EnumerateShares(NdrReader& reader, NdrWriter& writer, std::span<const std::string> names) {
  const std::uint32_t level = reader.ReadInteger();
  reader.ReadInteger();  // The union's discriminant repeats the level.
  if (reader.ReadPointer()) {
    reader.ReadInteger();  // The container's count and its array, which are empty in a request.
    reader.ReadPointer();
  }
  reader.ReadInteger();  // PreferedMaximumLength.
  const bool has_resume_handle = reader.ReadPointer();

  const bool is_listed = IsShareListLevel(level);
  const auto count = static_cast<std::uint32_t>(is_listed ? names.size() : 0);
  writer.WriteInteger(level);
  writer.WriteInteger(level);
  if (is_listed || IsRestrictedShareLevel(level)) writer.WritePointer(is_listed);
  if (is_listed) {
    writer.WriteInteger(count);
    writer.WritePointer();
    writer.WriteInteger(count);
    WriteShares(writer, level, names);
  }
  writer.WriteInteger(count);
  writer.WritePointer(has_resume_handle);
  if (has_resume_handle) writer.WriteInteger(0);
  const std::uint32_t error = IsRestrictedShareLevel(level) ? kAccessDenied : kInvalidLevel;
  writer.WriteInteger(is_listed ? 0 : error);
}

void DescribeShare(NdrReader& reader, NdrWriter& writer, std::span<const std::string> names) {
  const auto name =
      std::ranges::find(names, files::FoldName(reader.ReadString()),
                        [](const std::string& each) { return files::FoldName(each); });
  const std::uint32_t level = reader.ReadInteger();
  writer.WriteInteger(level);
  if (IsRestrictedShareLevel(level)) {
    writer.WritePointer(false);
    return writer.WriteInteger(kAccessDenied);
  }
  if (!IsShareListLevel(level) && level != kShareFlagsLevel)
    return writer.WriteInteger(kInvalidLevel);
  writer.WritePointer(name != names.end());
  if (name == names.end()) return writer.WriteInteger(kShareNotFound);
  if (level == kShareFlagsLevel) {
    writer.WriteInteger(0);
  } else {
    WriteShares(writer, level, {name, 1});
  }
  writer.WriteInteger(0);
}

// The cluster has no name of its own, so the answer repeats the one that the client has used.
void DescribeServer(NdrReader& reader, NdrWriter& writer, std::string_view server_name) {
  constexpr std::uint32_t kWindowsNtPlatform = 500;
  constexpr std::uint32_t kMajorVersion = 10;        // The first with SMB 3.1.1.
  constexpr std::uint32_t kFileServerType = 0x9002;  // SV_TYPE_SERVER, _NT and _SERVER_NT.
  const std::uint32_t level = reader.ReadInteger();
  writer.WriteInteger(level);
  if (level != 100 && level != 101) {
    const bool is_restricted = level == 102 || level == 502 || level == 503;
    if (is_restricted) writer.WritePointer(false);
    return writer.WriteInteger(is_restricted ? kAccessDenied : kInvalidLevel);
  }
  writer.WritePointer();
  writer.WriteInteger(kWindowsNtPlatform);
  writer.WritePointer();
  if (level == 101) {
    for (const std::uint32_t field : {kMajorVersion, 0U, kFileServerType})
      writer.WriteInteger(field);
    writer.WritePointer();
  }
  writer.WriteString(server_name.substr(server_name.find_last_of('\\') + 1));
  if (level == 101) writer.WriteString("Godwit");
  writer.WriteInteger(0);
}

}  // namespace

CallResult CallServerService(std::uint16_t operation, std::string_view arguments,
                             std::span<const std::string> share_names) {
  NdrReader reader(arguments);
  NdrWriter writer;
  const std::string server_name = reader.ReadPointer() ? reader.ReadString() : "";
  std::vector<std::string> names(share_names.begin(), share_names.end());
  names.emplace_back(kIpcShareName);
  switch (Operation{operation}) {
    case Operation::kShareEnum:
      EnumerateShares(reader, writer, names);
      break;
    case Operation::kShareGetInfo:
      DescribeShare(reader, writer, names);
      break;
    case Operation::kServerGetInfo:
      DescribeServer(reader, writer, server_name);
      break;
    default:
      return Fail(Fault::kUnknownOperation);
  }
  if (reader.HasFailed()) return Fail(Fault::kBadStubData);
  return writer.TakeBytes();
}

}  // namespace godwit::frontend::rpc
