#pragma once

#include <span>

#include "file_store/extended_attributes.h"
#include "file_store/types.h"

namespace godwit::files {

// Returns false if one of `attributes` has a name that is invalid, or reserved for the server.
bool CanSetClientAttributes(std::span<const ClientAttribute> attributes);

// Runs inside a Storage job.
SystemResult<std::vector<ClientAttribute>> ReadClientAttributes(const ExtendedAttributes& file);

// Stores all of `attributes`, or restores the previous values. Runs inside a Storage job.
SystemResult<> WriteClientAttributes(const ExtendedAttributes& file,
                                     std::span<const ClientAttribute> attributes);

}  // namespace godwit::files
