#include "frontend/smb/wire/durable_contexts.h"

#include <algorithm>

#include "frontend/smb/wire/create_contexts.h"
#include "frontend/smb/wire/file_id.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::uint32_t kPersistentFlag = 0x2;

struct RequestV2 {
  Le32 timeout_ms;
  Le32 flags;
  Le64 reserved;
  Guid create_guid;
};

struct ResponseV2 {
  Le32 timeout_ms;
  Le32 flags;
};

struct ReconnectV2 {
  FileId file_id;
  Guid create_guid;
  Le32 flags;
};

constexpr std::string_view kApplicationInstanceName =
    "\x45\xBC\xA6\x6A\xEF\xA7\xF7\x4A\x90\x08\xFA\x46\x2E\x14\x4D\x74";

constexpr std::string_view kInstanceVersionName =
    "\xB9\x82\xD0\xB7\x3B\x56\x07\x4F\xA0\x7B\x52\x4A\x81\x16\xA0\x10";

struct InstanceVersion {
  Le16 structure_size;
  Le16 reserved;
  Le32 padding;
  Le64 high;
  Le64 low;
};

struct ApplicationInstance {
  Le16 structure_size;
  Le16 reserved;
  Guid id;
};

template <typename Context>
Result<Context> ReadContext(std::string_view data) {
  if (data.size() != sizeof(Context)) return Fail(Status::kInvalidParameter);
  return *ReadStructure<Context>(data);
}

sessions::ReconnectRequest MakeReconnectRequest(const FileId& file_id) {
  return {.handle_id = GetHandleId(file_id),
          .persistent_id = file_id.persistent_id,
          .volatile_id = file_id.volatile_id};
}

// MS-SMB2 3.3.5.9.13.
Result<Durability> AddInstance(sessions::DurableRequest request, const DurableContexts& contexts,
                               const Guid& client_guid) {
  if (!contexts.application_instance) return request;
  const auto instance = ReadContext<ApplicationInstance>(*contexts.application_instance);
  if (!instance) return Fail(instance.error());
  request.application_instance_id = GetBytes(instance->id);
  request.client_guid = GetBytes(client_guid);
  if (!contexts.instance_version) return request;
  const auto version = ReadContext<InstanceVersion>(*contexts.instance_version);
  if (!version) return Fail(version.error());
  std::string& bytes = request.application_instance_version;
  bytes.append(GetBytes(version->low)).append(GetBytes(version->high));
  std::ranges::reverse(bytes);
  return request;
}

}  // namespace

void DurableContexts::AddContext(std::string_view name, std::string_view data) {
  if (name == "DHnQ") request_v1 = data;
  if (name == "DHnC") reconnect_v1 = data;
  if (name == "DH2Q") request_v2 = data;
  if (name == "DH2C") reconnect_v2 = data;
  if (name == kApplicationInstanceName) application_instance = data;
  if (name == kInstanceVersionName) instance_version = data;
}

Result<Durability> ParseDurability(DurableContexts contexts, const Header& header, Dialect dialect,
                                   const Guid& client_guid) {
  auto& [request_v1, reconnect_v1, request_v2, reconnect_v2, application_instance,
         instance_version] = contexts;
  if (dialect < Dialect::kSmb300) request_v2 = reconnect_v2 = application_instance = std::nullopt;
  if (dialect < Dialect::kSmb311) instance_version = std::nullopt;
  if (int{request_v1 || reconnect_v1} + int{request_v2.has_value()} +
          int{reconnect_v2.has_value()} >
      1) {
    return Fail(Status::kInvalidParameter);
  }
  if (reconnect_v2) {
    return ReadContext<ReconnectV2>(*reconnect_v2).map([](const ReconnectV2& context) {
      sessions::ReconnectRequest request = MakeReconnectRequest(context.file_id);
      request.create_guid = GetBytes(context.create_guid);
      return Durability(request);
    });
  }
  if (reconnect_v1) {
    return ReadContext<FileId>(*reconnect_v1).map([](const FileId& id) {
      return Durability(MakeReconnectRequest(id));
    });
  }
  if (!request_v1 && !request_v2 && !application_instance) return Durability();
  if (request_v1 && !ReadContext<FileId>(*request_v1)) return Fail(Status::kInvalidParameter);
  sessions::DurableRequest request{.is_durable = request_v1 || request_v2};
  if (request_v2) {
    const auto context = ReadContext<RequestV2>(*request_v2);
    if (!context) return Fail(context.error());
    request.create_id.append(GetBytes(client_guid)).append(GetBytes(context->create_guid));
    request.timeout = std::chrono::milliseconds(context->timeout_ms.value());
    request.is_replay = header.HasFlag(Header::kReplay);
    request.is_persistent = (context->flags & kPersistentFlag) != 0;
  }
  return AddInstance(std::move(request), contexts, client_guid);
}

void AppendDurableContext(const sessions::DurableRequest& request, Duration timeout,
                          bool is_persistent, CreateContextWriter& writer) {
  if (request.create_id.empty()) return writer.AppendContext("DHnQ", GetBytes(Le64(0)));
  writer.AppendContext(
      "DH2Q", GetBytes(ResponseV2{ToLe32(timeout / 1ms), is_persistent ? kPersistentFlag : 0}));
}

}  // namespace godwit::frontend::smb
