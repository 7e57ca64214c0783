#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include <absl/functional/function_ref.h>

#include "persistent/replica.h"

struct sqlite3;

namespace godwit::platform {

// The file replica.sqlite in `state_directory`. Both are created when first needed.
class SqliteReplica final : public persistent::Replica {
 public:
  explicit SqliteReplica(const std::filesystem::path& state_directory);

  bool Exists() const;

  std::uint64_t GetProgressCount() const override { return progress_count_; }
  Result<Image, std::string> LoadImage() override;
  Result<void, std::string> DiscardImage() override;
  Result<void, std::string> StoreLastView(persistent::LastView last_view) override;
  Result<void, std::string> ApplyBatches(std::span<const persistent::BatchPointer> batches,
                                         std::uint64_t checksum) override;

 private:
  Result<void, std::string> OpenDatabase();
  // `write` returns false after an error.
  Result<void, std::string> RunTransaction(absl::FunctionRef<bool()> write);
  std::string DescribeError(std::string_view cause) const;

  const std::filesystem::path path_;
  std::atomic<std::uint64_t> progress_count_ = 0;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
};

}  // namespace godwit::platform
