#pragma once

// The part of the little-endian NDR 2.0 encoding (C706, chapter 14) that srvsvc needs.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace godwit::frontend::rpc {

// After the first error, every method returns zero or "".
class NdrReader {
 public:
  explicit NdrReader(std::string_view bytes) : bytes_(bytes) {}

  bool HasFailed() const { return has_failed_; }

  std::uint32_t ReadInteger();
  // Returns false for a null pointer.
  bool ReadPointer() { return ReadInteger() != 0; }
  // Reads a conformant varying string, and returns it as UTF-8 without its terminator.
  std::string ReadString();

 private:
  std::string_view TakeBytes(std::size_t size);

  std::string_view bytes_;
  std::size_t offset_ = 0;
  bool has_failed_ = false;
};

class NdrWriter {
 public:
  void WriteInteger(std::uint32_t value);
  // The caller writes the referent later, in the order of the pointers.
  void WritePointer(bool is_present = true);
  void WriteString(std::string_view text);

  std::string TakeBytes() { return std::move(bytes_); }

 private:
  std::string bytes_;
  std::uint32_t last_referent_id_ = 0;
};

}  // namespace godwit::frontend::rpc
