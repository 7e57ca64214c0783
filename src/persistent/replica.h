#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/ids.h"
#include "base/status.h"
#include "cluster_log/view.h"
#include "persistent/batch.h"

namespace godwit::persistent {

// The latest view in which a node was a member.
struct LastView {
  std::optional<std::uint64_t> cluster_id;  // Absent in a replica that release 0.1.0 wrote.
  Generation generation{};                  // Zero if there was none.
  Incarnation incarnation{};
  cluster_log::NodeModes modes;  // Only those that outlast an incarnation.

  friend bool operator==(const LastView&, const LastView&) = default;
};

// A node's copy of the databases on its local disk, which shortens its next start and proves a
// rollback of the log. It can be lost or old: the caller verifies what it loads. Methods block, and
// run in Storage jobs, one at a time. An error names the file and the cause.
class Replica {
 public:
  struct Image {
    Batch contents;  // Every key, the retained outcomes, the latest position.
    std::uint64_t checksum = 0;
    LastView last_view;
  };

  virtual ~Replica() = default;

  // Increases while a call makes progress. Unlike the others, it is thread-safe and does not block.
  virtual std::uint64_t GetProgressCount() const = 0;

  // A replica that was never written has the position index 0.
  virtual Result<Image, std::string> LoadImage() = 0;

  // Leaves an empty replica, whatever state it was in.
  virtual Result<void, std::string> DiscardImage() = 0;

  // Requires: the previous call succeeded, and `last_view` has a cluster ID.
  virtual Result<void, std::string> StoreLastView(LastView last_view) = 0;

  // Applies `batches` and stores `checksum`, atomically and durably.
  // Requires: the previous call succeeded, and `batches` is not empty.
  virtual Result<void, std::string> ApplyBatches(std::span<const BatchPointer> batches,
                                                 std::uint64_t checksum) = 0;
};

}  // namespace godwit::persistent
