#pragma once

#include <map>
#include <string>

#include "base/ids.h"

namespace godwit::addresses {

struct Options {
  std::string cluster_directory;
  // Every public address, in canonical form, with the node that normally holds it.
  std::map<std::string, NodeId> home_nodes;
};

}  // namespace godwit::addresses
