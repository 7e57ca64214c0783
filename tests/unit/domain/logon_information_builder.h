#pragma once

#include <string>

#include "frontend/rpc/ndr.h"

namespace godwit::domain {

inline constexpr access::Sid kAccountDomain{5, {21, 1, 2, 3}};
inline constexpr access::Sid kResourceDomain{5, {21, 4, 5, 6}};
inline constexpr access::Sid kExtraSid{5, {21, 7, 8, 9, 3000}};

// Returns the KERB_VALIDATION_INFO of CORP\alice, with the primary group 513, the groups 2000 and
// 2001, kExtraSid, and the group 4000 of kResourceDomain.
inline std::string BuildLogonInformation(std::uint32_t user_id) {
  frontend::rpc::NdrWriter writer;
  const auto write_integers = [&](std::initializer_list<std::uint32_t> values) {
    for (const std::uint32_t value : values) writer.WriteInteger(value);
  };
  const auto write_zeros = [&](int count) {
    for (; count > 0; --count) writer.WriteInteger(0);
  };
  constexpr std::uint32_t kPointer = 0x20000;
  constexpr std::uint32_t kEnabled = 7;
  write_integers({0x00081001, 0xCCCCCCCC, 0, 0, kPointer});
  write_zeros(12);
  writer.WriteStringHeader("alice");
  writer.WriteStringHeader("Alice Example");
  write_zeros(4 * 2);
  write_integers({0, user_id, 513, 2, kPointer, 0x220});
  write_zeros(4);
  writer.WriteStringHeader("DC");
  writer.WriteStringHeader("CORP");
  writer.WritePointer();
  write_zeros(10);
  write_integers({1, kPointer, kPointer, 1, kPointer});

  writer.WriteCountedString("alice");
  writer.WriteCountedString("Alice Example");
  write_integers({2, 2000, kEnabled, 2001, kEnabled});
  writer.WriteCountedString("DC");
  writer.WriteCountedString("CORP");
  writer.WriteSid(kAccountDomain);
  write_integers({1, kPointer, kEnabled});
  writer.WriteSid(kExtraSid);
  writer.WriteSid(kResourceDomain);
  write_integers({1, 4000, kEnabled});
  return writer.TakeBytes();
}

}  // namespace godwit::domain
