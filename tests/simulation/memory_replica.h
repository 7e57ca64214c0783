#pragma once

#include "persistent/replica.h"
#include "persistent/store.h"

namespace godwit::simulation {

// A host's local disk. Tests copy it to keep an old replica, and modify it to damage one.
struct MemoryReplica final : persistent::Replica {
  std::uint64_t GetProgressCount() const override { return progress_count; }

  Result<Image, std::string> LoadImage() override {
    return Image{store.ExportSnapshot(), stored_checksum, stored_view};
  }

  Result<void, std::string> DiscardImage() override {
    store = {};
    stored_view = {};
    return {};
  }

  Result<void, std::string> StoreLastView(persistent::LastView last_view) override {
    if (is_full) return Fail(std::string("the local disk is full"));
    stored_view = last_view;
    return {};
  }

  Result<void, std::string> ApplyBatches(std::span<const persistent::BatchPointer> batches,
                                         std::uint64_t checksum) override {
    if (is_full || rejects_batches) return Fail(std::string("the local disk is full"));
    for (const persistent::BatchPointer& batch : batches) {
      if (batch->has_erase_from()) store = store.CopyBelow(batch->erase_from());
      store.ApplyBatch(*batch);
    }
    stored_checksum = checksum;
    return {};
  }

  persistent::Store store;
  std::uint64_t stored_checksum = 0;
  persistent::LastView stored_view;
  std::uint64_t progress_count = 0;
  bool is_full = false;
  bool rejects_batches = false;  // The disk still has space for a view.
};

}  // namespace godwit::simulation
