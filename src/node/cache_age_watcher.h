#pragma once

#include <map>
#include <string>

#include "files/file_service.h"
#include "identity/identity_service.h"

namespace godwit::node {

// Applies a share's lower cache age, or the end of its exclusive storage access, to the handles
// that are already open on this node. They keep the other options of their open.
class CacheAgeWatcher {
 public:
  CacheAgeWatcher(identity::IdentityService& identities, files::FileService& files)
      : identities_(identities), files_(files) {}

  void HandleShareChange();

 private:
  Task<> ApplyChanges();

  identity::IdentityService& identities_;
  files::FileService& files_;
  std::map<std::string, Duration> ages_;  // By name, of the shares that are not exclusive.
  bool has_change_ = false;
  TaskScope task_;
};

}  // namespace godwit::node
