// Sends frames to an SMB connection whose sessions and files run in the simulator. The input
// selects how much of a guest's logon precedes them, so that it reaches every handler. A move of
// the connection can begin between frames.

#include <fuzzer/FuzzedDataProvider.h>

#include "frontend/smb/client_connection.h"
#include "frontend/smb/connection_state.h"
#include "frontend/smb/leases.h"
#include "frontend/smb/wire/create_contexts.h"
#include "simulation/memory_socket.h"
#include "unit/sessions/session_fixture.h"

namespace godwit::frontend::smb {
namespace {

using std::string_literals::operator""s;

// Of pipes, sparse files, object IDs, server-side copy, snapshots, referrals, resiliency,
// compression, reparse points and the connection.
constexpr std::uint32_t kControlCodes[] = {
    0x11C017, 0x900C4, 0x940CF, 0x980C8,  0x900C0, 0x140078, 0x1480F2, 0x144064, 0x11400C,
    0x110018, 0x60194, 0x601B0, 0x1401D4, 0x9C040, 0x900A8,  0x1401FC, 0x140204};

class Harness final : public sessions::SessionFixture {
 public:
  explicit Harness(FuzzedDataProvider& input) : input_(input) {}

  void TestBody() override {
    volume.SetCapacity(1 << 20);
    LogOn(input_.ConsumeIntegralInRange(0, 3));
    while (input_.remaining_bytes() > 0 && connection_->IsOpen()) {
      SendFrame(input_.ConsumeIntegralInRange(0, 15) == 15 ? input_.ConsumeRandomLengthString()
                                                           : GenerateCompound());
      // A short delay leaves requests in progress when the next frame arrives. The longest makes
      // them slow.
      simulation.RunFor(input_.PickValueInArray<Duration>({10ms, 100us, 0us, 600ms}));
      if (input_.ConsumeIntegralInRange(0, 7) == 7) AttemptMove();
    }
    connection_->Reset();
    simulation.RunFor(std::chrono::seconds(10));
    GODWIT_CHECK(server_.requests.IsEmpty(), "a request outlived its connection");
    GODWIT_CHECK(first.service.GetHandleCount() == 0, "a handle outlived its connection");
  }

 private:
  // The sessions do not follow the connection, so its frames continue in ended ones.
  void AttemptMove() {
    if (!connection_->IsOpen()) return;
    connection_->GetFrameGate().Quiesce();
    simulation.RunFor(input_.PickValueInArray<Duration>({10ms, 0us}));
    if (connection_->IsOpen() && connection_->GetFrameGate().Quiesce() && input_.ConsumeBool()) {
      connection_->GetFrameGate().SetPhase(MovePhase::kFrozen);
      proto::smb::Connection state = ConnectionState::Export(*connection_);
      connection_->GetFrameGate().ExportHeldFrames(state);
      connection_->Reset();
      simulation.RunFor(1000ms);
      connection_ = CreateConnection(ConnectionState::CreateCodec(state));
      connection_->GetFrameGate().SetPhase(MovePhase::kFrozen);
      ConnectionState::Import(state, *connection_);
    }
    simulation.RunTask(connection_->GetFrameGate().Resume());
  }

  ClientConnectionPointer CreateConnection(std::unique_ptr<FrameCodec> imported_keys) {
    const auto create_socket = [this](auto decoder, auto& /*handler*/) {
      decoder_ = std::move(decoder);
      return platform::ClientSocket::Pointer(new godwit::simulation::MemorySocket(
          [this](std::size_t size) { return response_.assign(size, '\0').data(); }));
    };
    return new ClientConnection(server_, ConnectionId{}, create_socket, std::move(imported_keys));
  }

  void LogOn(int step_count) {
    if (step_count < 1) return;
    SendRequest(Command::kNegotiate, NegotiateRequest{.dialect_count = 1},
                input_.ConsumeBool() ? "\x02\x03" : "\x10\x02");
    if (step_count < 2) return;
    SendNtlmMessage('\1');
    session_id_ = ReadStructure<Header>(response_)->session_id;
    if (step_count < 3) return;
    SendNtlmMessage('\3');
    const bool is_ipc = input_.ConsumeIntegralInRange(0, 7) == 7;
    const std::string share = EncodeUtf16(is_ipc ? "IPC$" : "s");
    SendRequest(
        Command::kTreeConnect,
        TreeConnectRequest{.path = {kPayloadOffset<TreeConnectRequest>, ToLe16(share.size())}},
        share);
    tree_id_ = ReadStructure<Header>(response_)->tree_id;
    // The first two handles are one file, and the third is the root. In IPC$, all are pipes.
    for (const char* name : {"f", "f", ""}) {
      const std::string path = EncodeUtf16(is_ipc ? "srvsvc" : name);
      SendRequest(Command::kCreate,
                  CreateRequest{.access = 0x1F01FF,
                                .share_access = 7,
                                .disposition = 3,
                                .path = {kPayloadOffset<CreateRequest>, ToLe16(path.size())}},
                  path);
      GODWIT_CHECK(ReadStructure<Header>(response_)->status == 0, "the initial CREATE failed");
      last_handle_id_ =
          ReadStructure<CreateResponse>(response_, sizeof(Header))->file_id.persistent_id;
    }
  }

  void SendNtlmMessage(char type) {
    const std::string token = "NTLMSSP\0"s + type + std::string(55, '\0');
    SendRequest(
        Command::kSessionSetup,
        SessionSetupRequest{.token = {kPayloadOffset<SessionSetupRequest>, ToLe16(token.size())}},
        token);
  }

  void SendRequest(Command command, const WireStructure auto& body, std::string_view payload) {
    SendFrame(std::string(GetBytes(CreateHeader(command))).append(GetBytes(body)).append(payload));
    simulation.RunFor(100ms);
  }

  Header CreateHeader(Command command) {
    return {.command = ToInteger(command),
            .credit_count = 64,
            .message_id = message_id_++,
            .tree_id = tree_id_,
            .session_id = session_id_};
  }

  std::string GenerateCompound() {
    std::string frame;
    for (bool has_next = true; has_next;) {
      const auto command = Command{input_.ConsumeIntegralInRange<std::uint16_t>(0, 19)};
      Header header = CreateHeader(command);
      has_next = input_.ConsumeBool();
      if (!frame.empty() && input_.ConsumeBool()) header.flags = Header::kRelated;
      std::string body = GenerateBody(command);
      if (has_next) {
        PadTo8(body);
        header.next_command = ToLe32(sizeof(header) + body.size());
      }
      frame.append(GetBytes(header)).append(body);
    }
    return frame;
  }

  // Returns the input XOR a valid request, so that zeros give a request that passes the checks.
  template <typename Request>
  std::string MutateRequest(Request request) {
    if constexpr (requires { request.file_id; }) {
      const std::uint64_t id = last_handle_id_ - 2 + input_.ConsumeIntegralInRange(0, 4);
      request.file_id = {id, id ^ session_id_};
    }
    std::string body = input_.ConsumeRandomLengthString(sizeof(request));
    body.resize(sizeof(request));
    std::ranges::transform(body, GetBytes(request), body.begin(), std::bit_xor<char>());
    return body;
  }

  std::string GenerateBody(Command command) {
    std::string payload = input_.ConsumeRandomLengthString();
    if (command == Command::kIoctl && input_.ConsumeBool()) {  // The resume key of a handle.
      payload.insert(0, GetBytes(FileId{last_handle_id_ - 1, (last_handle_id_ - 1) ^ session_id_}));
    }
    if (command == Command::kCreate && input_.ConsumeBool()) return GenerateLeasedCreate();
    return GenerateFixedPart(command, static_cast<std::uint16_t>(payload.size())) + payload;
  }

  std::string GenerateLeasedCreate() {
    // Its first character names the file that is open.
    const std::string path = EncodeUtf16("file");
    CreateContextWriter contexts;
    contexts.AppendContext("RqLs", MutateRequest(LeaseContext{.state = 7}));
    if (input_.ConsumeBool()) {
      const char* const name = input_.PickValueInArray(
          {"DHnQ", "DHnC", "DH2Q", "DH2C", "MxAc", "QFid", "TWrp", "SecD", "ExtA", "AlSi"});
      contexts.AppendContext(name, input_.ConsumeRandomLengthString());
    }
    return MutateRequest(CreateRequest{
               .oplock_level = ToInteger(OplockLevel::kLease),
               .access = 3,
               .share_access = 7,
               .disposition = 3,
               .path = {kPayloadOffset<CreateRequest>, ToLe16(input_.ConsumeBool() ? 2 : 8)},
               .contexts = {kPayloadOffset<CreateRequest> + 8,
                            ToLe32(contexts.GetBytes().size())}}) +
           path + contexts.GetBytes();
  }

  std::string GenerateFixedPart(Command command, std::uint16_t size) {
    switch (command) {
      using enum Command;
      case kNegotiate:
        return MutateRequest(
            NegotiateRequest{.dialect_count = 1, .context_offset = 104, .context_count = 1});
      case kSessionSetup:
        return MutateRequest(
            SessionSetupRequest{.token = {kPayloadOffset<SessionSetupRequest>, size}});
      case kTreeConnect:
        return MutateRequest(
            TreeConnectRequest{.path = {kPayloadOffset<TreeConnectRequest>, size}});
      case kCreate:
        return MutateRequest(CreateRequest{.access = 3,
                                           .share_access = 7,
                                           .disposition = 3,
                                           .path = {kPayloadOffset<CreateRequest>, size},
                                           .contexts = {kPayloadOffset<CreateRequest>, 0}});
      case kClose:
        return MutateRequest(CloseRequest{});
      case kFlush:
        return MutateRequest(FlushRequest{});
      case kRead:
        return MutateRequest(ReadRequest{.length = size});
      case kWrite:
        return MutateRequest(WriteRequest{.data = {kPayloadOffset<WriteRequest>, size}});
      case kLock:
        return MutateRequest(LockRequest{.element_count = 1}) +
               MutateRequest(LockRequestElement{0, 1, files::LockElement::kExclusive});
      case kIoctl:
        return MutateRequest(
            IoctlRequest{.control_code = input_.PickValueInArray(kControlCodes),
                         .target = {last_handle_id_, last_handle_id_ ^ session_id_},
                         .input = {kPayloadOffset<IoctlRequest>, size},
                         .max_output_size = 512,
                         .flags = 1});
      case kQueryDirectory:
        return MutateRequest(
            QueryDirectoryRequest{.info_class = 1,
                                  .pattern = {kPayloadOffset<QueryDirectoryRequest>, size},
                                  .max_output_size = 512});
      case kChangeNotify:
        return MutateRequest(ChangeNotifyRequest{.max_output_size = 512, .filter = 0xFFF});
      case kQueryInfo:
        return MutateRequest(
            QueryInfoRequest{.info_type = InfoType::kFile, .max_output_size = 512});
      case kSetInfo:
        return MutateRequest(SetInfoRequest{.info_type = InfoType::kFile,
                                            .input_size = size,
                                            .input_offset = kPayloadOffset<SetInfoRequest>,
                                            .additional_information = 4});
      case kOplockBreak:
        return input_.ConsumeBool() ? MutateRequest(OplockBreak{})
                                    : MutateRequest(LeaseAcknowledgement{});
      default:
        return MutateRequest(EmptyBody{});
    }
  }

  void SendFrame(std::string_view frame) {
    if (connection_->IsOpen()) decoder_(frame)();
  }

  FuzzedDataProvider& input_;
  std::string response_;  // The last frame.
  std::uint64_t message_id_ = 0;
  std::uint64_t session_id_ = 0;
  std::uint32_t tree_id_ = 0;
  std::uint64_t last_handle_id_ = 0;  // Of the initial handles.
  platform::ClientSocket::Decoder decoder_;
  ServerContext server_{manager};
  ClientConnectionPointer connection_ = CreateConnection(nullptr);
};

}  // namespace
}  // namespace godwit::frontend::smb

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  godwit::frontend::smb::Harness(input).TestBody();
  return 0;
}
