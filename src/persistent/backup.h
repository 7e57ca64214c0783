#pragma once

// The backup file. Both functions take time proportional to its size.

#include <string>
#include <string_view>

#include "persistent/error.h"
#include "persistent/store.h"

namespace godwit::persistent {

std::string EncodeBackup(const Store& store);

// Verifies `backup`, and returns a serialized Batch with its entries from `first_key` on.
RequestResult<std::string> ExtractMutations(const std::string& backup, std::string_view first_key);

}  // namespace godwit::persistent
