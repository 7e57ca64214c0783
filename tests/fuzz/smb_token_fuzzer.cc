// Calls the parsers of nested SMB structures directly, because smb_fuzzer.cc rarely gets past
// their outer layers.

#include "base/check.h"
#include "base/ids.h"
#include "frontend/smb/authentication/negotiation.h"
#include "frontend/smb/authentication/ntlm.h"
#include "frontend/smb/authentication/spnego.h"

namespace godwit::frontend::smb {
namespace {

std::string MakeNtlmMessage(std::uint32_t type, std::string_view fields) {
  return std::string("NTLMSSP\0", 8).append(GetBytes(Le32(type))).append(fields);
}

void FuzzNtlm(std::string_view input) {
  const auto challenge = CreateNtlmChallenge(MakeNtlmMessage(1, input), 0, {});
  const std::string message = MakeNtlmMessage(3, input);
  const auto response = DecodeNtlmResponse(message);
  GODWIT_CHECK(
      !challenge || !response || !VerifyNtlmResponse(*challenge, *response, "0123456789abcdef"),
      "a response was accepted without knowledge of the hash");
}

void FuzzNegotiateContexts(std::string_view input) {
  const auto context_count = ReadStructure<std::uint8_t>(input);
  if (!context_count) return;
  const NegotiateRequest request{
      .dialect_count = 1, .context_offset = 104, .context_count = *context_count};
  std::string message(kPayloadOffset<NegotiateRequest>, '\0');
  AppendStructure(message, Le32(ToInteger(Dialect::kSmb311)));
  std::ignore = Negotiation({}).AcceptRequest(request, message.append(input.substr(1)), {});
}

}  // namespace
}  // namespace godwit::frontend::smb

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace smb = godwit::frontend::smb;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  smb::DecodeSpnegoRequest(input, /*accepts_kerberos=*/true);
  smb::FuzzNtlm(input);
  smb::FuzzNegotiateContexts(input);
  smb::Negotiation({}).ValidateRequest(input);
  return 0;
}
