#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

namespace godwit::platform {

// A FIFO of contiguous bytes. It holds no memory once it has been emptied, so an idle connection
// has no buffers.
class ByteQueue {
 public:
  bool IsEmpty() const { return begin_ == end_; }
  std::size_t GetSize() const { return end_ - begin_; }
  std::size_t GetCapacity() const { return capacity_; }
  // Valid until the next modification.
  std::string_view GetBytes() const { return {storage_.get() + begin_, GetSize()}; }

  // Returns at least `size` writable bytes after the queued ones.
  std::span<char> ReserveBytes(std::size_t size) {
    if (GetCapacity() - end_ < size) {
      Reallocate(GetSize() + std::max({size, GetSize(), kMinCapacity}));
    }
    return {storage_.get() + end_, GetCapacity() - end_};
  }
  // Appends the first `size` reserved bytes.
  void CommitBytes(std::size_t size) { end_ += size; }

  // Appends `size` bytes, which the caller fills.
  char* AllocateBytes(std::size_t size) {
    char* const bytes = ReserveBytes(size).data();
    CommitBytes(size);
    return bytes;
  }

  void AppendBytes(std::string_view bytes) {
    bytes.copy(AllocateBytes(bytes.size()), bytes.size());
  }

  void ConsumeBytes(std::size_t size) {
    begin_ += size;
    if (IsEmpty()) *this = {};
  }

 private:
  static constexpr std::size_t kMinCapacity = 512;

  void Reallocate(std::size_t capacity) {
    auto storage = std::make_unique_for_overwrite<char[]>(capacity);
    GetBytes().copy(storage.get(), GetSize());
    end_ = GetSize();
    begin_ = 0;
    storage_ = std::move(storage);
    capacity_ = capacity;
  }

  std::unique_ptr<char[]> storage_;
  std::size_t capacity_ = 0;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

}  // namespace godwit::platform
