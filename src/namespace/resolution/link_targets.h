#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace godwit::files {

// Resolves the absolute, escaped `path` until it enters the share at `root`. Returns the rest,
// which can contain ".." after its first name. Only the names of `root` are known to be no symbolic
// links, so no other name outside the share is followed.
Result<std::string> EnterShare(std::string_view root, std::string_view path);

}  // namespace godwit::files
