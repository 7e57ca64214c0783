#pragma once

#include <filesystem>
#include <optional>

namespace godwit::cli::migration {

// Samba passes the directories above a share's `path` as the user, and Godwit as the daemon.
// Returns the first of them that somebody may not pass. It skips those that this host lacks.
std::optional<std::filesystem::path> FindClosedParent(const std::filesystem::path& path);

}  // namespace godwit::cli::migration
