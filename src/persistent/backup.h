#pragma once

// The backup file. Both functions take time proportional to its size.

#include <cstddef>
#include <cstdint>
#include <string>

#include "persistent/error.h"
#include "persistent/store.h"

namespace godwit::persistent {

enum class RestoreScope : std::uint8_t { kOrdinaryDatabases, kAllDatabases };

std::string EncodeBackup(const Store& store);

// Verifies `backup`, and returns the `replacement` of the transaction that restores it.
RequestResult<std::string> BuildReplacement(const std::string& backup, RestoreScope scope);

}  // namespace godwit::persistent
