#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <linux/fuse.h>
#include <tl/expected.hpp>

namespace godwit::slow_storage {

// The body of a FUSE reply, or an errno value.
using Reply = tl::expected<std::string, int>;

template <typename Value>
std::string Encode(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// A view of one message from /dev/fuse. The kernel is trusted, so the accessors check no bounds.
class Request {
 public:
  explicit Request(std::string_view bytes) : bytes_(bytes) {}

  std::string_view GetBytes() const { return bytes_; }
  const fuse_in_header& GetHeader() const {
    return *reinterpret_cast<const fuse_in_header*>(bytes_.data());
  }
  template <typename Arguments>
  const Arguments& GetArguments() const {
    return *reinterpret_cast<const Arguments*>(GetBody());
  }
  // Returns what follows the first `offset` bytes of the body: names, or the data of a write.
  const char* GetBody(std::size_t offset = 0) const {
    return bytes_.data() + sizeof(fuse_in_header) + offset;
  }

  // Returns the directory entry that the request looks up, creates, renames or removes, or nullptr.
  const char* GetEntryName() const;

  struct Entry {
    std::uint64_t directory_id;
    const char* name;
  };
  // Returns nothing unless the request is a rename.
  std::optional<Entry> GetRenameTarget() const;

 private:
  std::string_view bytes_;
};

// Exceeds every opcode that GetOperationName() knows.
inline constexpr std::uint32_t kOpcodeLimit = 64;

// Returns the name that tests use, such as "lookup", or an empty name if the request is no storage
// call: INIT, FORGET, INTERRUPT, or one that this file system does not implement.
std::string_view GetOperationName(std::uint32_t opcode);

}  // namespace godwit::slow_storage
