#pragma once

#include <string>
#include <string_view>

#include "client/share.h"

namespace godwit::cli {

// An argument of the form SHARE/PATH.
struct RemotePath {
  // Ignores leading, trailing and repeated slashes. The server validates the names.
  static RemotePath Parse(std::string_view text);

  client::Share GetShare(client::Session& session) const { return {session, share}; }
  std::string GetFileName() const { return path.substr(path.rfind('/') + 1); }
  RemotePath GetChild(std::string_view name) const;
  RemotePath GetSibling(std::string_view name) const;
  std::string ToString() const { return path.empty() ? share : share + "/" + path; }

  std::string share;
  std::string path;  // Empty for the share's root.
};

// Returns `destination`, or its child `name` if it is a directory or ends with a slash.
Task<Result<RemotePath, client::Error>> ResolveDestination(client::Session& session,
                                                           std::string destination,
                                                           std::string name);

}  // namespace godwit::cli
