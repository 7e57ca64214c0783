#pragma once

#include <functional>

#include "files/descriptors/descriptor_cache.h"
#include "files/file_service.h"
#include "namespace/resolution/directory_descriptors.h"

namespace godwit::files {

// Enlarges the caches of files and directories by two thirds of the descriptors that are reserved
// for client connections and unused. The last third serves the connections that arrive before the
// caches have shrunk.
class DescriptorLoan {
 public:
  static constexpr Duration kUpdateInterval = 50ms;

  DescriptorLoan(Scheduler& scheduler, const FileServiceOptions& options, DescriptorBudget& budget,
                 DescriptorCache& files, DirectoryDescriptors& directories)
      : options_(options),
        budget_(budget),
        files_(files),
        directories_(directories),
        timer_(scheduler) {
    if (options_.get_spare_descriptor_count) ScheduleUpdate();
  }

 private:
  void ScheduleUpdate() {
    timer_.Start(kUpdateInterval, [this] {
      UpdateCapacities(options_.get_spare_descriptor_count());
      ScheduleUpdate();
    });
  }

  // Directories get most, because a miss delays an open, and closing one never blocks.
  void UpdateCapacities(std::size_t spare_count) {
    const std::size_t file_count = options_.max_idle_descriptor_count + spare_count / 6;
    budget_.SetCapacity(file_count + options_.operation_descriptor_count);
    files_.SetMaxIdleCount(file_count);
    directories_.SetCapacity(options_.max_directory_descriptor_count + spare_count / 2);
  }

  const FileServiceOptions& options_;
  DescriptorBudget& budget_;
  DescriptorCache& files_;
  DirectoryDescriptors& directories_;
  Timer timer_;
};

}  // namespace godwit::files
