#include "frontend/smb/create_contexts.h"

#include "frontend/smb/messages.h"
#include "frontend/smb/security_descriptor.h"
#include "frontend/smb/status_codes.h"

namespace godwit::frontend::smb {
namespace {

struct ContextHeader {
  Le32 next_offset;
  Extent<Le16, Le16> name;
  Le16 reserved;
  Extent<Le16, Le32> data;
};

struct MaximalAccessContext {
  ContextHeader header;
  std::array<char, 8> name = {'M', 'x', 'A', 'c'};
  Le32 status;
  Le32 access;
};

Status AddContext(std::string_view name, std::string_view data, CreateContexts& contexts) {
  if (name == "ExtA") return kEasNotSupported;
  if (name == "TWrp" || name == "DHnC" || name == "DH2C") return Status::kObjectNameNotFound;
  if (name == "MxAc") contexts.queries_maximal_access = true;
  if (name == "SecD") {
    contexts.descriptor = access::DecodeDescriptor(data);
    if (!contexts.descriptor) return Status::kInvalidParameter;
    if (HasSystemEntries(contexts.descriptor->values)) return kPrivilegeNotHeld;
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
    // Contexts can overlap, so decoding every descriptor would take quadratic time.
    if (name == "SecD" && contexts.descriptor) return Status::kInvalidParameter;
    if (const Status status = AddContext(*name, *data, contexts); status != Status::kSuccess) {
      return status;
    }
    if (header->next_offset == 0) break;
    bytes.remove_prefix(header->next_offset);
  }
  return Status::kSuccess;
}

std::string EncodeMaximalAccessContext(access::AccessMask access) {
  constexpr std::size_t kDataOffset = offsetof(MaximalAccessContext, status);
  return std::string(GetBytes(MaximalAccessContext{
      .header = {.name = {sizeof(ContextHeader), 4},
                 .data = {kDataOffset, sizeof(MaximalAccessContext) - kDataOffset}},
      .access = ToInteger(access)}));
}

}  // namespace godwit::frontend::smb
