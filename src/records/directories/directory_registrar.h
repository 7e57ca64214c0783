#pragma once

#include <absl/container/btree_map.h>

#include "effects/environment.h"
#include "records/directories/lock_scope.h"
#include "records/master/registrations.h"

namespace godwit::names {

// Registers with the witness those of this node's own directories in which it has, or has asked
// for, one kind of DirectoryUse. Every other use is known to its master. So the bounds of an absent
// node name all directories that it may be using.
class DirectoryRegistrar {
 public:
  DirectoryRegistrar(Environment environment, const records::BucketMap& buckets,
                     records::Registrations& registrations, DirectoryUse use)
      : self_(environment.self.id),
        buckets_(buckets),
        registrations_(registrations),
        use_(use),
        idle_timer_(environment.scheduler) {}

  // Precedes the request, and so its confirmation by the witness.
  void AddUse(const records::RecordKey& directory);
  void RemoveUse(const records::RecordKey& directory);
  // Also follows each change of the BucketMap.
  void UpdateAllRegistrations();

 private:
  struct Directory {
    int use_count = 0;
    bool is_registered = false;
  };

  void UpdateRegistration(const records::RecordKey& key, Directory& directory);

  NodeId self_;
  const records::BucketMap& buckets_;
  records::Registrations& registrations_;
  DirectoryUse use_;
  absl::btree_map<records::RecordKey, Directory> directories_;
  Timer idle_timer_;
};

}  // namespace godwit::names
