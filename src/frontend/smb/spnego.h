#pragma once

// The tokens of SPNEGO (RFC 4178), for a server whose only mechanism is NTLM.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace godwit::frontend::smb {

// A NegTokenInit or a NegTokenResp. Absent fields are empty.
struct SpnegoRequest {
  std::string mechanism_list;  // In DER, as the MICs cover it.
  std::string ntlm_token;      // Empty if the client began with another mechanism.
  std::string mic;
};

struct SpnegoResponse {
  enum class State : std::uint8_t { kCompleted = 0, kIncomplete = 1, kRequestMic = 3 };

  State state = State::kCompleted;
  bool is_first = false;  // The first response names the mechanism.
  std::string_view ntlm_token;
  std::string_view mic;
};

// Returns nullopt if `token` is malformed or does not offer NTLM.
std::optional<SpnegoRequest> DecodeSpnegoRequest(std::string_view token);
std::string EncodeSpnegoResponse(const SpnegoResponse& response);

// Returns the token of a NEGOTIATE response, which lists the server's mechanisms.
std::string EncodeSpnegoOffer();

}  // namespace godwit::frontend::smb
