#include "frontend/smb/wire/create_contexts.h"

#include "frontend/smb/leases.h"
#include "frontend/smb/wire/extended_attribute_list.h"
#include "frontend/smb/wire/messages.h"
#include "frontend/smb/wire/status_codes.h"

namespace godwit::frontend::smb {
namespace {

struct ContextHeader {
  Le32 next_offset;
  Extent<Le16, Le16> name;
  Le16 reserved;
  Extent<Le16, Le32> data;
};

struct MaximalAccessContext {
  Le32 status;
  Le32 access;
};

Status AddContext(std::string_view name, std::string_view data, CreateContexts& contexts) {
  if (name == "ExtA") {
    auto attributes = ParseAttributeList(data);
    if (!attributes) return attributes.error();
    contexts.attributes = *std::move(attributes);
  }
  if (name == "QFid") contexts.queries_file_id = true;
  contexts.durability.AddContext(name, data);
  if (name == "TWrp") {
    constexpr std::int64_t kTicksPerSecond = 10'000'000;
    const auto ticks = ReadStructure<Le64>(data);
    if (!ticks) return Status::kInvalidParameter;
    constexpr std::chrono::sys_days kWindowsEpoch = std::chrono::year(1601) / 1 / 1;
    contexts.version_time = kWindowsEpoch + std::chrono::seconds(*ticks / kTicksPerSecond);
  }
  if (name == "MxAc") contexts.queries_maximal_access = true;
  if (name == "RqLs") {
    if (!IsValidLeaseContext(data)) return Status::kInvalidParameter;
    contexts.lease = data;
  }
  if (name == "SecD") {
    contexts.descriptor = access::DecodeDescriptor(data);
    if (!contexts.descriptor) return Status::kInvalidParameter;
  }
  return Status::kSuccess;
}

}  // namespace

Status ParseCreateContexts(std::string_view bytes, CreateContexts& contexts) {
  while (!bytes.empty()) {
    const auto header = ReadStructure<ContextHeader>(bytes);
    const auto name = header ? header->name.ReadFrom(bytes) : std::nullopt;
    const auto data = header ? header->data.ReadFrom(bytes) : std::nullopt;
    if (!name || name->size() < 4 || !data || header->next_offset % 8 != 0 ||
        header->next_offset > bytes.size()) {
      return Status::kInvalidParameter;
    }
    // Contexts can overlap, so decoding every descriptor or list would take quadratic time.
    if ((name == "SecD" && contexts.descriptor) ||
        (name == "ExtA" && !contexts.attributes.empty())) {
      return Status::kInvalidParameter;
    }
    if (const Status status = AddContext(*name, *data, contexts); status != Status::kSuccess) {
      return status;
    }
    if (header->next_offset == 0) break;
    bytes.remove_prefix(header->next_offset);
  }
  return Status::kSuccess;
}

void CreateContextWriter::AppendContext(std::string_view name, std::string_view data) {
  PadTo8(bytes_);
  if (!bytes_.empty()) StoreStructure(bytes_, last_offset_, ToLe32(bytes_.size() - last_offset_));
  last_offset_ = bytes_.size();
  AppendStructure(bytes_,
                  ContextHeader{.name = {sizeof(ContextHeader), ToLe16(name.size())},
                                .data = {ToLe16(AlignTo8(sizeof(ContextHeader) + name.size())),
                                         ToLe32(data.size())}});
  bytes_.append(name);
  PadTo8(bytes_);
  bytes_.append(data);
}

void CreateContextWriter::AppendMaximalAccess(access::AccessMask access) {
  AppendContext("MxAc", smb::GetBytes(MaximalAccessContext{
                            .access = ToInteger(access & files::AccessMask::kFileAll)}));
}

}  // namespace godwit::frontend::smb
