// Sends PDUs to the witness service and its endpoint mapper. The input selects whether a valid NTLM
// logon precedes them, and whether a request is raw, or has a valid signature.

#include <fuzzer/FuzzedDataProvider.h>

#include "frontend/rpc/ndr.h"
#include "frontend/smb/authentication/hashes.h"
#include "frontend/utf16.h"
#include "frontend/witness/association.h"
#include "frontend/witness/endpoint_mapper.h"
#include "frontend/witness/witness_service.h"
#include "fuzz/rpc_pdus.h"
#include "unit/sessions/session_fixture.h"

namespace godwit::frontend::witness {
namespace {

using rpc::kWholePdu;
using rpc::MakePdu;
using std::string_literals::operator""s;

constexpr char kIntegrityLevel = 5;
constexpr char kPrivacyLevel = 6;
constexpr std::size_t kRequestHeaderSize = 24;
constexpr std::size_t kContextHandleSize = 20;

class WitnessHarness final : public sessions::SessionFixture {
 public:
  explicit WitnessHarness(FuzzedDataProvider& input) : input_(input) {}

  void TestBody() override {
    const auto service =
        input_.PickValueInArray({rpc::Service::kWitness, rpc::Service::kEndpointMapper});
    const int step_count = input_.ConsumeIntegralInRange(0, 2);
    if (step_count == 1) SendPdu(MakePdu(rpc::kBindPdu, kWholePdu, rpc::MakeBindBody(service)));
    if (step_count == 2) LogOn(service);
    while (input_.remaining_bytes() > 0 && !is_waiting_ && SendPdu(GeneratePdu())) {
      GODWIT_CHECK(signer_ || association_.GetUser() == nullptr, "a logon needed no password");
      if (input_.ConsumeBool()) view_.members.resize(view_.members.size() / 2);
      simulation.RunFor(input_.PickValueInArray<Duration>({1ms, 2000ms}));
    }
    service_.HandleDisconnection(0, std::nullopt);
    simulation.RunFor(1000ms);
    GODWIT_CHECK(!is_waiting_, "a call outlived its connection");
  }

 private:
  std::string MakeTrailer() const { return "\x0A"s + level_ + std::string(6, '\0'); }

  void LogOn(rpc::Service service) {
    const std::string negotiation = "NTLMSSP\0\1\0\0\0\0\0\0\0"s;
    SendPdu(MakePdu(rpc::kBindPdu, kWholePdu,
                    rpc::MakeBindBody(service) + MakeTrailer() + negotiation, negotiation.size()));
    const std::string nonce = output_.substr(output_.find("NTLMSSP") + 24, 8);
    const std::string name = EncodeUtf16("U");
    const std::string key = smb::ComputeHmacMd5(std::string(16, 'h'), name);
    const std::string client_challenge(28, '\0');
    const std::string proof = smb::ComputeHmacMd5(key, nonce + client_challenge);
    // The response has 44 bytes at offset 64, and the name follows it.
    std::string token = "NTLMSSP\0\3"s + std::string(55, '\0') + proof + client_challenge + name;
    StoreStructure(token, 20, std::array<Le16, 3>{44, 44, 64});
    StoreStructure(token, 36, std::array<Le16, 3>{2, 2, 108});
    SendPdu(
        MakePdu(rpc::kThirdLegPdu, kWholePdu, "\0\0\0\0"s + MakeTrailer() + token, token.size()));
    GODWIT_CHECK(association_.GetUser() != nullptr, "a valid logon has failed");
    signer_.emplace(smb::ComputeHmacMd5(key, proof), smb::NtlmSender::kClient,
                    /*has_key_exchange=*/false);
  }

  std::string GeneratePdu() {
    if (input_.ConsumeIntegralInRange(0, 3) == 3) {
      const char type = input_.ConsumeIntegral<char>();
      const auto flags = input_.ConsumeIntegral<std::uint8_t>();
      const auto token_size = input_.ConsumeIntegral<std::uint8_t>();
      return MakePdu(type, flags, input_.ConsumeRandomLengthString(), token_size);
    }
    const auto flags = static_cast<std::uint8_t>(kWholePdu ^ input_.ConsumeIntegral<char>());
    const auto operation = input_.ConsumeIntegralInRange<std::uint16_t>(0, 6);
    const std::string body = rpc::MakeRequestBody(operation, GenerateArguments(operation));
    if (!signer_) return MakePdu(rpc::kRequestPdu, flags, body);
    constexpr std::size_t kSignatureSize = NtlmSigner::kSignatureSize;
    std::string pdu =
        MakePdu(rpc::kRequestPdu, flags, body + MakeTrailer() + std::string(kSignatureSize, '\0'),
                kSignatureSize);
    pdu.resize(pdu.size() - kSignatureSize);
    const std::string signature = signer_->ComputeSignature(pdu);
    if (level_ == kPrivacyLevel)
      signer_->ApplyCipher(std::span(pdu).first(pdu.size() - 8).subspan(kRequestHeaderSize));
    return pdu + signature;
  }

  std::string GenerateArguments(std::uint16_t operation) {
    if (input_.ConsumeBool()) return input_.ConsumeRandomLengthString();
    const bool is_extended = operation == 4;
    if (operation != 1 && !is_extended) return context_handle_;
    rpc::NdrWriter writer;
    writer.WriteInteger(is_extended ? 0x20000 : 0x10001);
    const char* const address = input_.PickValueInArray({"192.0.2.1", "192.0.2.2", "2001:db8::1"});
    for (int index = 0; index < (is_extended ? 4 : 3); ++index) {
      writer.WritePointer();
      writer.WriteString(address);
    }
    writer.WriteInteger(0);
    writer.WriteInteger(input_.ConsumeIntegral<std::uint32_t>());
    return writer.TakeBytes();
  }

  bool SendPdu(std::string pdu) {
    if (Association::GetPduSize(pdu) != pdu.size()) return false;
    if (!simulation.RunTask(association_.HandlePdu(std::move(pdu)))) return false;
    if (auto call = association_.TakeCall()) calls_.Spawn(ExecuteCall(*std::move(call)));
    output_ = association_.TakeOutput();
    for (std::string_view rest = output_; !rest.empty();) {
      const std::size_t size = Association::GetPduSize(rest).value_or(SIZE_MAX);
      GODWIT_CHECK(size <= rest.size(), "a response has an incomplete PDU");
      rest.remove_prefix(size);
    }
    return true;
  }

  Task<> ExecuteCall(rpc::Pipe::Call call) {
    if (call.service == rpc::Service::kEndpointMapper) {
      co_return association_.CompleteCall(
          CallEndpointMapper(call.operation, call.arguments, platform::Endpoint()));
    }
    is_waiting_ = true;
    const rpc::CallResult result = co_await service_.Call({}, call.operation, call.arguments);
    is_waiting_ = false;
    if (result && (call.operation == 1 || call.operation == 4))
      context_handle_ = result->substr(0, kContextHandleSize);
    association_.CompleteCall(result);
  }

  FuzzedDataProvider& input_;
  const char level_ = input_.PickValueInArray({kIntegrityLevel, kPrivacyLevel});
  const Member peer_ = second.process.GetEnvironment().self;
  cluster_log::View view_{.members = {environment.self, peer_}};
  const cluster_log::AddressAssignment public_addresses_{{"192.0.2.2", peer_}};
  const std::map<NodeId, std::string> fixed_addresses_{{environment.self.id, "192.0.2.1"},
                                                       {peer_.id, "2001:db8::1"}};
  WitnessService service_{
      environment, {view_, public_addresses_, fixed_addresses_}, /*can_move_connections=*/true};
  Association association_{manager, "192.0.2.9:1"};
  std::optional<NtlmSigner> signer_;  // Set by the logon.
  std::string output_;
  std::string context_handle_;  // Of the latest registration.
  bool is_waiting_ = false;
  TaskScope calls_;
};

}  // namespace
}  // namespace godwit::frontend::witness

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  godwit::frontend::witness::WitnessHarness(input).TestBody();
  return 0;
}
