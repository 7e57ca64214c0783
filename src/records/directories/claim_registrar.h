#pragma once

#include <absl/container/btree_map.h>

#include "effects/environment.h"
#include "records/master/registrations.h"

namespace godwit::names {

// Registers with the witness those of this node's own directories in which it has a claim, or has
// asked for one. Every other claim is known to its master. So the bounds of an absent node name all
// directories that it may be changing, and a new master can cache the others.
class ClaimRegistrar {
 public:
  ClaimRegistrar(Environment environment, const records::BucketMap& buckets,
                 records::Registrations& registrations)
      : self_(environment.self.id),
        buckets_(buckets),
        registrations_(registrations),
        idle_timer_(environment.scheduler) {}

  // Precedes the request, and so its confirmation by the witness.
  void AddClaim(const records::RecordKey& directory);
  void RemoveClaim(const records::RecordKey& directory);
  // Also follows each change of the BucketMap.
  void UpdateAllRegistrations();

 private:
  struct Directory {
    int claim_count = 0;
    bool is_registered = false;
  };

  void UpdateRegistration(const records::RecordKey& key, Directory& directory);

  NodeId self_;
  const records::BucketMap& buckets_;
  records::Registrations& registrations_;
  absl::btree_map<records::RecordKey, Directory> directories_;
  Timer idle_timer_;
};

}  // namespace godwit::names
