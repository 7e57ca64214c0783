// Writes to and reads from a named pipe. The input selects which, whether a valid bind precedes
// it, and whether a write is raw or the arguments of a valid request PDU. Between writes, the pipe
// can move to another node.

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/util/message_differencer.h>

#include "base/check.h"
#include "frontend/rpc/dssetup.h"
#include "frontend/rpc/lsarpc.h"
#include "frontend/rpc/pipe.h"
#include "frontend/rpc/srvsvc.h"
#include "frontend/rpc/wkssvc.h"
#include "fuzz/rpc_pdus.h"
#include "godwit/proto/smb_connection.pb.h"

namespace godwit::frontend::rpc {
namespace {

using google::protobuf::util::MessageDifferencer;

// Knows every text of an even size.
class FakeLookup final : public identity::PrincipalLookup {
 public:
  explicit FakeLookup(bool is_joined) : is_joined_(is_joined) {}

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
  std::optional<identity::JoinedDomain> FindJoinedDomain() const override {
    if (!is_joined_) return std::nullopt;
    return identity::JoinedDomain{{5, {21, 1}}, "CORP", "corp.test", "corp.test"};
  }

 private:
  bool is_joined_;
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

Task<CallResult> CallService(const Pipe::Call& call, const std::vector<std::string>& share_names) {
  FakeLookup lookup(/*is_joined=*/share_names.size() == 1);
  switch (call.service) {
    case Service::kSrvsvc:
      co_return co_await CallServerService(
          call.operation, call.arguments,
          {share_names, AdministerCluster, lookup, {}, HidesUnreadableEntries});
    case Service::kWkssvc:
      co_return CallWorkstationService(call.operation, call.arguments, lookup.FindJoinedDomain());
    case Service::kDssetup:
      co_return CallDirectorySetup(call.operation, call.arguments, lookup.FindJoinedDomain());
    default:
      co_return co_await CallLocalSecurityAuthority(call.operation, call.arguments,
                                                    {"alice", "S-1-5-21-1"}, lookup);
  }
}

Task<> ExecuteCall(Pipe& pipe, const std::vector<std::string>& share_names) {
  if (const auto call = pipe.TakeCall())
    pipe.CompleteCall(co_await CallService(*call, share_names));
}

std::string GenerateWrite(FuzzedDataProvider& input) {
  if (input.ConsumeBool()) return input.ConsumeRandomLengthString();
  const auto operation = input.PickValueInArray<std::uint8_t>(
      {15, 16, 21, 8, 9, 10, 11, 12, 13, 28, 36, 0, 6, 7, 14, 20, 44, 45, 46, 57, 58, 68, 130});
  const auto flags = static_cast<std::uint8_t>(kWholePdu ^ input.ConsumeIntegral<std::uint8_t>());
  return MakePdu(kRequestPdu, flags, MakeRequestBody(operation, input.ConsumeRandomLengthString()));
}

Pipe MovePipe(const Pipe& pipe) {
  proto::smb::Pipe state;
  pipe.ExportState(state);
  Pipe copy(static_cast<Service>(state.service()));
  copy.ImportState(state);
  proto::smb::Pipe copy_state;
  copy.ExportState(copy_state);
  GODWIT_CHECK(MessageDifferencer::Equals(state, copy_state), "a move changes the pipe's state");
  return copy;
}

void RunPipe(FuzzedDataProvider& input) {
  using enum Service;
  const std::vector<std::string> share_names(input.PickValueInArray({1, 0, 100}), "data");
  const Service service = input.PickValueInArray({kSrvsvc, kLsarpc, kDssetup, kWkssvc});
  Pipe pipe(service);
  if (!input.ConsumeBool()) {
    GODWIT_CHECK(pipe.WriteBytes(MakePdu(kBindPdu, kWholePdu, MakeBindBody(service))) &&
                     pipe.ReadMessage(4096),
                 "a valid bind has no response");
  }
  while (input.remaining_bytes() > 0 && pipe.WriteBytes(GenerateWrite(input))) {
    TaskScope().Spawn(ExecuteCall(pipe, share_names));
    if (input.ConsumeBool()) pipe = MovePipe(pipe);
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
