#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/status.h"
#include "persistent/batch.h"

namespace godwit::persistent {

// A node's copy of the databases on its local disk, which shortens its next start. It is only a
// cache: the caller verifies what it loads. Methods block, and run in Storage jobs, one at a time.
// An error names the file and the cause.
class Replica {
 public:
  struct Image {
    Batch contents;  // Every key, the latest kRetainedOutcomeCount outcomes, the latest position.
    std::uint64_t checksum = 0;
  };

  virtual ~Replica() = default;

  // A replica that was never written has the position index 0.
  virtual Result<Image, std::string> LoadImage() = 0;

  // Leaves an empty replica, whatever state it was in.
  virtual Result<void, std::string> DiscardImage() = 0;

  // Applies `batches` and stores `checksum`, atomically.
  // Requires: the previous call succeeded, and `batches` is not empty.
  virtual Result<void, std::string> ApplyBatches(std::span<const BatchPointer> batches,
                                                 std::uint64_t checksum) = 0;
};

}  // namespace godwit::persistent
