#pragma once

// The texts of Event::detail.

#include <optional>
#include <string>

#include "access/security_descriptor.h"
#include "audit/event.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::audit {

std::string DescribeUpdate(const access::DescriptorUpdate& update);

// Returns the type, the status and the detail, which has no password or key. Returns nullopt for a
// request that only reads, and for the contents of the applications' databases.
std::optional<Event> DescribeRequest(const proto::AdminRequest& request, Status status);

// Returns true if an event can have this type.
bool IsEventType(const std::string& type);

}  // namespace godwit::audit
