#pragma once

// The part of the little-endian NDR 2.0 encoding (C706, chapter 14) that the RPC services and a
// ticket's PAC need.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "access/sid.h"

namespace godwit::frontend::rpc {

// After the first error, every method returns zero or "".
class NdrReader {
 public:
  explicit NdrReader(std::string_view bytes) : bytes_(bytes) {}

  bool HasFailed() const { return has_failed_; }

  std::uint32_t ReadInteger();
  std::uint16_t ReadShortInteger();  // Requires: an integer precedes it.
  // Returns false for a null pointer.
  bool ReadPointer() { return ReadInteger() != 0; }
  // Reads a conformant varying string, and returns it as UTF-8 without its terminator.
  std::string ReadString();
  void SkipString() { TakeCodeUnits(); }
  // Reads the fixed part of an RPC_UNICODE_STRING. Returns true if a string follows later.
  bool ReadStringHeader();
  access::Sid ReadSid();
  // Reads the count of a conformant array. Fails if the input cannot have that many elements.
  std::size_t ReadCount(std::size_t min_element_size);
  void SkipIntegers(std::size_t count);

 private:
  std::string_view TakeBytes(std::size_t size);
  std::string_view TakeCodeUnits();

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
  // The two parts of an RPC_UNICODE_STRING, which has no terminator. `text` has under 32 KiB.
  void WriteStringHeader(std::string_view text);
  void WriteCountedString(std::string_view text);
  void WriteSid(const access::Sid& sid);
  void WriteByteArray(std::string_view bytes);

  std::string TakeBytes() { return std::move(bytes_); }

 private:
  void WriteCodeUnits(std::string_view code_units);

  std::string bytes_;
  std::uint32_t last_referent_id_ = 0;
};

}  // namespace godwit::frontend::rpc
