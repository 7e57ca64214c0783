#pragma once

#include <string>
#include <string_view>

#include "client/share.h"

namespace godwit::cli {

// An argument of the form SHARE/PATH.
struct RemotePath {
  // Ignores leading and repeated separators, which are slashes or backslashes, and resolves "." and
  // "..", so that the last name is that of the file. The server validates the names.
  static RemotePath Parse(std::string_view argument);

  client::Share GetShare(client::Session& session) const { return {session, share}; }
  std::string GetFileName() const { return path.substr(path.rfind('/') + 1); }
  RemotePath GetChild(std::string_view name) const;
  RemotePath GetSibling(std::string_view name) const;
  std::string ToString() const { return path.empty() ? share : share + "/" + path; }

  std::string share;
  std::string path;  // Empty for the share's root.
  bool has_final_separator = false;
};

}  // namespace godwit::cli
