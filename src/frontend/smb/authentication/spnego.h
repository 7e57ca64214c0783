#pragma once

// The tokens of SPNEGO (RFC 4178), for a server whose mechanisms are Kerberos and NTLM.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace godwit::frontend::smb {

enum class Mechanism : std::uint8_t {
  kLegacyKerberos,  // The same protocol, under the OID that Windows lists first.
  kKerberos,
  kNtlm,
};

// A NegTokenInit or a NegTokenResp. Absent fields are empty.
struct SpnegoRequest {
  std::string mechanism_list;              // In DER, as the MICs cover it.
  Mechanism mechanism = Mechanism::kNtlm;  // The one that the server selects from that list.
  std::string token;                       // Empty if the client began with another mechanism.
  std::string mic;
};

struct SpnegoResponse {
  enum class State : std::uint8_t { kCompleted = 0, kIncomplete = 1, kRequestMic = 3 };

  State state = State::kCompleted;
  std::optional<Mechanism> mechanism;  // Only in the first response.
  std::string_view token;
  std::string_view mic;
};

// Selects Kerberos only if the client prefers it to all others, which makes the MICs unnecessary.
// Returns nullopt if `token` is malformed or offers no mechanism that can be selected.
std::optional<SpnegoRequest> DecodeSpnegoRequest(std::string_view token, bool accepts_kerberos);
std::string EncodeSpnegoResponse(const SpnegoResponse& response);

// Returns the token of a NEGOTIATE response, which lists the server's mechanisms.
std::string EncodeSpnegoOffer(bool accepts_kerberos);

}  // namespace godwit::frontend::smb
