// Parses the contexts of a CREATE. What a response encodes from them must parse to the same lease.

#include "base/check.h"
#include "frontend/smb/leases.h"
#include "frontend/smb/wire/create_contexts.h"

namespace godwit::frontend::smb {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  CreateContexts contexts;
  if (ParseCreateContexts({reinterpret_cast<const char*>(data), size}, contexts) !=
      Status::kSuccess) {
    return 0;
  }
  for (const Dialect dialect : {Dialect::kSmb202, Dialect::kSmb210, Dialect::kSmb311}) {
    CreateContextWriter writer;
    const auto durability = ParseDurability(contexts.durability, {}, dialect, {});
    if (durability && std::holds_alternative<sessions::DurableRequest>(*durability)) {
      const auto& request = std::get<sessions::DurableRequest>(*durability);
      AppendDurableContext(request, request.timeout, request.is_persistent, writer);
    }
    const auto lease = ParseLeaseRequest(OplockLevel::kLease, contexts.lease, dialect, {});
    if (!lease) continue;
    writer.AppendContext(
        "RqLs", EncodeLeaseContext({lease->key, lease->caching, lease->epoch}, contexts.lease));
    CreateContexts response;
    GODWIT_CHECK(ParseCreateContexts(writer.GetBytes(), response) == Status::kSuccess,
                 "the contexts of a response are malformed");
    const auto echoed = ParseLeaseRequest(OplockLevel::kLease, response.lease, dialect, {});
    GODWIT_CHECK(echoed && echoed->key == lease->key && echoed->caching == lease->caching &&
                     echoed->epoch == lease->epoch,
                 "a response has another lease than its request");
  }
  return 0;
}

}  // namespace godwit::frontend::smb
