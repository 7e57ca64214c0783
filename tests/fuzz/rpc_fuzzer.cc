// Writes to and reads from a named pipe. The input selects which, whether a valid bind precedes
// it, and whether a write is raw or the arguments of a valid request PDU.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "base/wire_structure.h"
#include "frontend/rpc/lsarpc.h"
#include "frontend/rpc/pipe.h"
#include "frontend/rpc/srvsvc.h"

namespace godwit::frontend::rpc {
namespace {

using std::string_literals::operator""s;

std::string MakePdu(char type, std::uint8_t flags, const std::string& body) {
  std::string pdu = "\5\0"s + type + static_cast<char>(flags) + "\x10\0\0\0"s;
  return pdu.append(GetBytes(ToLe16(16 + body.size()))).append(6, '\0').append(body);
}

std::string MakeBind(Service service) {
  const std::string interface =
      service == Service::kSrvsvc
          ? "\xC8\x4F\x32\x4B\x70\x16\xD3\x01\x12\x78\x5A\x47\xBF\x6E\xE1\x88\x03\0\0\0"s
          : "\x78\x57\x34\x12\x34\x12\xCD\xAB\xEF\x00\x01\x23\x45\x67\x89\xAB\0\0\0\0"s;
  return MakePdu(11, 3,
                 "\0\0\0\0\0\0\0\0\1\0\0\0\0\0\1\0"s + interface +
                     "\x04\x5D\x88\x8A\xEB\x1C\xC9\x11\x9F\xE8\x08\x00\x2B\x10\x48\x60\x02\0\0\0"s);
}

// Knows every text of an even size.
class FakeLookup final : public identity::PrincipalLookup {
 public:
  Task<identity::PrincipalList> FindPrincipals(std::vector<std::string> texts) override {
    identity::PrincipalList principals(texts.size());
    for (std::size_t index = 0; index < texts.size(); ++index) {
      if (texts[index].size() % 2 != 0) continue;
      principals[index] = {access::ParseSid(texts[index]).value_or(access::kUsersSid),
                           texts[index].size() % 4 == 0 ? "CORP\\alice" : "bob"};
    }
    co_return principals;
  }
  access::Sid GetLocalDomainSid() const override { return {5, {21}}; }
  std::optional<identity::JoinedDomain> FindJoinedDomain() const override { return {}; }
};

// The cluster has one share, and one session with one handle.
Task<Result<proto::AdminResponse>> AdministerCluster(const proto::AdminRequest& request) {
  proto::AdminResponse response;
  if (request.has_share_list()) response.mutable_share_list()->add_shares()->add_read_list("*");
  if (request.has_inspect()) {
    proto::InspectResponse::Session& session = *response.mutable_inspect()->add_sessions();
    session.add_handles()->set_path("data/plan");
    session.add_connections()->set_share("data");
  }
  co_return response;
}

Task<Result<bool>> HidesUnreadableEntries(std::string share) { co_return share.size() % 2 == 0; }

Task<> ExecuteCall(Pipe& pipe, const std::vector<std::string>& share_names) {
  const auto call = pipe.TakeCall();
  if (!call) co_return;
  FakeLookup lookup;
  pipe.CompleteCall(call->service == Service::kSrvsvc
                        ? co_await CallServerService(
                              call->operation, call->arguments,
                              {share_names, AdministerCluster, lookup, {}, HidesUnreadableEntries})
                        : co_await CallLocalSecurityAuthority(call->operation, call->arguments,
                                                              {"alice", "S-1-5-21-1"}, lookup));
}

std::string GenerateWrite(FuzzedDataProvider& input) {
  if (input.ConsumeBool()) return input.ConsumeRandomLengthString();
  const char operation = input.PickValueInArray<char>(
      {15, 16, 21, 8, 9, 10, 11, 12, 13, 28, 0, 7, 14, 45, 57, 58, 68, '\x82'});
  const auto flags = static_cast<std::uint8_t>(3 ^ input.ConsumeIntegral<std::uint8_t>());
  return MakePdu(0, flags,
                 std::string(6, '\0') + operation + '\0' + input.ConsumeRandomLengthString());
}

void RunPipe(FuzzedDataProvider& input) {
  const std::vector<std::string> share_names(input.PickValueInArray({1, 0, 100}), "data");
  const Service service = input.ConsumeBool() ? Service::kLsarpc : Service::kSrvsvc;
  Pipe pipe(service);
  if (!input.ConsumeBool()) {
    GODWIT_CHECK(pipe.WriteBytes(MakeBind(service)) && pipe.ReadMessage(4096),
                 "a valid bind has no response");
  }
  while (input.remaining_bytes() > 0 && pipe.WriteBytes(GenerateWrite(input))) {
    TaskScope().Spawn(ExecuteCall(pipe, share_names));
    const auto max_size = input.PickValueInArray<std::size_t>({4280, 7});
    for (auto message = pipe.ReadMessage(max_size); message; message = pipe.ReadMessage(max_size)) {
      GODWIT_CHECK(message->bytes.size() <= max_size, "a read exceeds max_size={}", max_size);
    }
    GODWIT_CHECK(pipe.GetBufferedByteCount() < 1 << 19, "the pipe's memory is not bounded");
  }
}

}  // namespace
}  // namespace godwit::frontend::rpc

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  godwit::frontend::rpc::RunPipe(input);
  return 0;
}
