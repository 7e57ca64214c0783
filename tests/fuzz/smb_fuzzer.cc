// Sends frames to an SMB connection whose sessions and files run in the simulator. The input
// selects how much of a logon precedes them, so that it reaches every handler. Between frames, a
// move of the connection can begin, and a user's session can gain, change and lose channels.

#include <fuzzer/FuzzedDataProvider.h>

#include "bench/smb/ntlm_client.h"
#include "frontend/smb/client_connection.h"
#include "frontend/smb/connection_state.h"
#include "frontend/smb/leases.h"
#include "frontend/smb/wire/create_contexts.h"
#include "frontend/smb/wire/status_codes.h"
#include "simulation/memory_socket.h"
#include "unit/sessions/session_fixture.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::uint32_t kMultichannelCapability = 0x8;
constexpr std::size_t kMaxChannelCount = 4;

// Of pipes, sparse files, object IDs, server-side copy, snapshots, referrals, resiliency,
// compression, reparse points and the connection.
constexpr std::uint32_t kControlCodes[] = {
    0x11C017, 0x900C4, 0x940CF, 0x980C8,  0x900C0, 0x140078, 0x1480F2, 0x144064, 0x11400C,
    0x110018, 0x60194, 0x601B0, 0x1401D4, 0x9C040, 0x900A8,  0x1401FC, 0x140204};

class Harness final : public sessions::SessionFixture {
 public:
  explicit Harness(FuzzedDataProvider& input) : input_(input) {
    for (Channel& channel : channels_) CreateConnection(channel, nullptr);
  }

  void TestBody() override {
    volume.SetCapacity(1 << 20);
    // A watch compares tokens, which the daemon's policy always provides.
    policy.SetAccess(
        files::TreeOptions{.root_path = "/share",
                           .token = std::make_shared<access::Token>(access::TokenOptions{
                               .user_sid = access::MakeUnixSid({access::UnixIdType::kUser, 0})})});
    if (input_.ConsumeBool()) credentials_ = {.user = "user", .nt_hash = std::string(16, 'h')};
    LogOn(credentials_.user.empty() ? input_.ConsumeIntegralInRange(0, 3) : 3);
    if (signer_) ChangeChannel();
    while (input_.remaining_bytes() > 0 && channel_->connection->IsOpen()) {
      SendFrame(input_.ConsumeIntegralInRange(0, 15) == 15 ? input_.ConsumeRandomLengthString()
                                                           : GenerateCompound());
      // A short delay leaves requests in progress when the next frame arrives. The longest makes
      // them slow.
      simulation.RunFor(input_.PickValueInArray<Duration>({10ms, 100us, 0us, 600ms}));
      if (input_.ConsumeIntegralInRange(0, 7) == 7) AttemptMove();
      if (signer_ && input_.ConsumeBool()) ChangeChannel();
    }
    for (const Channel& channel : channels_) channel.connection->Reset();
    simulation.RunFor(std::chrono::seconds(10));
    GODWIT_CHECK(server_.requests.IsEmpty(), "a request outlived its connection");
    if (signer_ && first.service.GetHandleCount() > 0) {  // A user's handles can be durable.
      lease.ExtendTo(environment.scheduler.GetTime() + 2 * sessions::kMaxDurableTimeout);
      simulation.RunFor(sessions::kMaxDurableTimeout + 10s);
    }
    GODWIT_CHECK(first.service.GetHandleCount() == 0, "a handle outlived its connection");
  }

 private:
  struct Channel {
    ClientConnectionPointer connection;
    platform::ClientSocket::Decoder decoder;
    std::uint64_t message_id = 0;
  };

  void ChangeChannel() {
    if (input_.ConsumeIntegralInRange(0, 7) == 7) channel_->connection->Reset();
    channel_ = &channels_[input_.ConsumeIntegralInRange<std::size_t>(0, kMaxChannelCount - 1)];
    if (channel_->connection->IsOpen() && channel_->message_id > 0 && input_.ConsumeBool()) return;
    if (!channel_->connection->IsOpen()) {
      CreateConnection(*channel_, nullptr);
      channel_->message_id = 0;
    }
    if (channel_->message_id == 0) Negotiate();
    SendBinding(bench::CreateNtlmNegotiateMessage(credentials_));
    if (!channel_->connection->IsOpen() || !HasChallenge()) return;
    const std::string token = AnswerChallenge().message;
    if (input_.ConsumeIntegralInRange(0, 7) == 7) AttemptMove();
    SendBinding(token);
  }

  // The signature is valid for any content.
  void SendBinding(std::string token) {
    if (input_.ConsumeIntegralInRange(0, 7) == 7) token = input_.ConsumeRandomLengthString(1024);
    Header header = CreateHeader(Command::kSessionSetup);
    header.flags = Header::kSigned;
    std::string message =
        std::string(GetBytes(header)) +
        MutateRequest(SessionSetupRequest{
            .flags = SessionSetupRequest::kBinding,
            .token = {kPayloadOffset<SessionSetupRequest>, ToLe16(token.size())}}) +
        token;
    signer_->SignMessage(message);
    response_.clear();
    SendFrame(message);
    simulation.RunFor(10ms);
  }

  bool HasChallenge() const {
    const auto header = ReadStructure<Header>(response_);
    return header && header->status == ToInteger(kMoreProcessingRequired) &&
           response_.find("NTLMSSP") == kPayloadOffset<SessionSetupResponse>;
  }

  bench::NtlmAuthentication AnswerChallenge() const {
    return bench::AnswerNtlmChallenge(
        credentials_, std::string_view(response_).substr(kPayloadOffset<SessionSetupResponse>));
  }

  // The sessions do not follow the connection, so its frames continue in ended ones.
  void AttemptMove() {
    ClientConnectionPointer& connection = channel_->connection;
    if (!connection->IsOpen()) return;
    connection->GetFrameGate().Quiesce();
    simulation.RunFor(input_.PickValueInArray<Duration>({10ms, 0us}));
    if (connection->IsOpen() && connection->GetFrameGate().Quiesce() && input_.ConsumeBool()) {
      connection->GetFrameGate().SetPhase(MovePhase::kFrozen);
      proto::smb::Connection state = ConnectionState::Export(*connection);
      connection->GetFrameGate().ExportHeldFrames(state);
      connection->Reset();
      simulation.RunFor(1000ms);
      CreateConnection(*channel_, ConnectionState::CreateCodec(state));
      connection->GetFrameGate().SetPhase(MovePhase::kFrozen);
      ConnectionState::Import(state, *connection);
    }
    simulation.RunTask(connection->GetFrameGate().Resume());
  }

  void CreateConnection(Channel& channel, std::unique_ptr<FrameCodec> imported_keys) {
    const auto create_socket = [this, &channel](auto decoder, auto& /*handler*/) {
      channel.decoder = std::move(decoder);
      return platform::ClientSocket::Pointer(new godwit::simulation::MemorySocket(
          [this](std::size_t size) { return response_.assign(size, '\0').data(); }));
    };
    channel.connection =
        new ClientConnection(server_, ConnectionId{}, create_socket, std::move(imported_keys));
  }

  void Negotiate() {
    SendRequest(Command::kNegotiate,
                NegotiateRequest{.dialect_count = 1, .capabilities = kMultichannelCapability},
                credentials_.user.empty() && input_.ConsumeBool() ? "\x10\x02" : "\x02\x03");
  }

  void LogOn(int step_count) {
    if (step_count < 1) return;
    Negotiate();
    if (step_count < 2) return;
    SendToken(bench::CreateNtlmNegotiateMessage(credentials_));
    session_id_ = ReadStructure<Header>(response_)->session_id;
    if (step_count < 3) return;
    const bench::NtlmAuthentication authentication = AnswerChallenge();
    SendToken(authentication.message);
    if (!credentials_.user.empty())
      signer_ = channel_->connection->GetNegotiation().DeriveSigner({authentication.session_key});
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

  void SendToken(std::string_view token) {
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
            .message_id = channel_->message_id++,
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
      if (signer_ && input_.ConsumeBool()) {
        header.flags |= Header::kReplay;
        header.status = input_.ConsumeIntegral<std::uint8_t>();  // The channel sequence.
      }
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
    std::string body = input_.ConsumeIntegralInRange(0, 3) == 3
                           ? input_.ConsumeRandomLengthString(sizeof(request))
                           : "";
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
        return MutateRequest(LockRequest{.element_count = 1, .sequence = 0x10 | size % 4U}) +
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
    if (channel_->connection->IsOpen()) channel_->decoder(frame)();
  }

  FuzzedDataProvider& input_;
  std::string response_;  // The last frame.
  bench::SmbCredentials credentials_;
  std::optional<MessageSigner> signer_;  // Of a user's session. Only its bindings are signed.
  std::uint64_t session_id_ = 0;
  std::uint32_t tree_id_ = 0;
  std::uint64_t last_handle_id_ = 0;  // Of the initial handles.
  ServerContext server_{manager, {.requires_signing = false, .has_multichannel = true}};
  std::array<Channel, kMaxChannelCount> channels_;
  Channel* channel_ = channels_.data();  // It gets the next frame.
};

}  // namespace
}  // namespace godwit::frontend::smb

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  godwit::frontend::smb::Harness(input).TestBody();
  return 0;
}
