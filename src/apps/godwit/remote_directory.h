#pragma once

#include <string>

#include "apps/godwit/command.h"
#include "client/share.h"

namespace godwit::cli {

// Creates the directory `path`, unless it exists. Fails with kDeletePending for one that is
// deleted.
CommandTask EnsureDirectory(client::Share share, std::string path);

}  // namespace godwit::cli
