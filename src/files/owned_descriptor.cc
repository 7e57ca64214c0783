#include "files/owned_descriptor.h"

namespace godwit::files {
namespace {

constexpr std::size_t kBatchSize = 128;
constexpr Duration kMaxDelay = 10ms;

}  // namespace

void DescriptorCloser::CloseLater(Descriptor descriptor) {
  batch_.push_back(descriptor);
  if (batch_.size() == 1) timer_.Start(kMaxDelay, [this] { SubmitBatch(); });
  if (batch_.size() == kBatchSize) timer_.Start(Duration::zero(), [this] { SubmitBatch(); });
}

void DescriptorCloser::SubmitBatch() {
  storage_.Submit(
      [batch = std::exchange(batch_, {})](FileSystem& file_system) {
        for (const Descriptor descriptor : batch) file_system.CloseFile(descriptor);
      },
      [] {});
}

}  // namespace godwit::files
