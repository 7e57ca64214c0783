#pragma once

#include <map>
#include <set>
#include <string>

namespace godwit::cli {

// Returns the host name of each of `addresses`, which are host:port, by reverse lookup. It omits
// those that have none, or that the resolver has not answered within a second.
std::map<std::string, std::string> FindClientNames(const std::set<std::string>& addresses);

}  // namespace godwit::cli
