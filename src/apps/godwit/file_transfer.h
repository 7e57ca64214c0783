#pragma once

#include <filesystem>
#include <string>

#include "apps/godwit/command.h"
#include "apps/godwit/remote_path.h"

namespace godwit::cli {

// Both replace `destination` only by a complete, saved copy. A local path can be "-".
CommandTask DownloadFile(client::Session& session, const RemotePath& source,
                         const std::filesystem::path& destination);
CommandTask UploadFile(client::Session& session, const std::string& source,
                       const RemotePath& destination);

// Both create the directory `destination` if necessary, and copy everything below `source` into it.
// They report each entry that fails on standard error, set the exit code, and continue.
CommandTask DownloadTree(Context& context, RemotePath source, std::filesystem::path destination);
CommandTask UploadTree(Context& context, std::filesystem::path source, RemotePath destination);

}  // namespace godwit::cli
