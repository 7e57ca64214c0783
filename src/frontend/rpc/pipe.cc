#include "frontend/rpc/pipe.h"

#include <algorithm>
#include <array>

#include "base/ids.h"
#include "base/wire_structure.h"
#include "file_store/names.h"
#include "godwit/proto/smb_connection.pb.h"

namespace godwit::frontend::rpc {
namespace {

using std::string_view_literals::operator""sv;

constexpr std::uint16_t kMinFragmentSize = 1432;  // Every peer must accept it.
constexpr std::uint16_t kMaxFragmentSize = 4280;
constexpr std::size_t kMaxInputSize = std::size_t{64} << 10;  // A lookup of 1,000 SIDs has 36 KB.

// A UUID and a version.
using Syntax = std::array<char, 20>;

struct Interface {
  std::string_view pipe_name;
  std::string_view syntax;
};

// By Service.
constexpr std::array<Interface, 6> kInterfaces = {{
    {"srvsvc", "\xC8\x4F\x32\x4B\x70\x16\xD3\x01\x12\x78\x5A\x47\xBF\x6E\xE1\x88\x03\0\0\0"sv},
    {"lsarpc", "\x78\x57\x34\x12\x34\x12\xCD\xAB\xEF\x00\x01\x23\x45\x67\x89\xAB\0\0\0\0"sv},
    {"lsarpc", "\x6A\x28\x19\x39\x0C\xB1\xD0\x11\x9B\xA8\x00\xC0\x4F\xD9\x2E\xF5\0\0\0\0"sv},
    {"wkssvc", "\x98\xD0\xFF\x6B\x12\xA1\x10\x36\x98\x33\x46\xC3\xF8\x7E\x34\x5A\x01\0\0\0"sv},
    // These two share a TCP port instead.
    {"tcp/ip", "\x08\x83\xAF\xE1\x1F\x5D\xC9\x11\x91\xA4\x08\x00\x2B\x14\xA0\xFA\x03\0\0\0"sv},
    {"tcp/ip", "\x74\xC0\xD8\xCC\xE5\xD0\x40\x4A\x92\xB4\xD0\x74\xFA\xA6\xBA\x28\x01\0\x01\0"sv},
}};
constexpr std::string_view kNdrSyntax =
    "\x04\x5D\x88\x8A\xEB\x1C\xC9\x11\x9F\xE8\x08\x00\x2B\x10\x48\x60\x02\0\0\0"sv;

enum class PduType : std::uint8_t {
  kRequest = 0,
  kResponse = 2,
  kFault = 3,
  kBind = 11,
  kBindAck = 12,
  kBindNak = 13,
  kAlterContext = 14,
  kAlterContextResponse = 15,
};

constexpr std::uint8_t kFirstFragment = 0x1;
constexpr std::uint8_t kLastFragment = 0x2;
constexpr std::uint8_t kHasObjectUuid = 0x80;
constexpr std::uint32_t kLittleEndianRepresentation = 0x10;

struct BindParameters {
  Le16 max_transmit_size;
  Le16 max_receive_size;
  Le32 association_group_id;
};

struct ContextCount {
  std::uint8_t count;
  std::array<char, 3> reserved;
};

// Followed by its transfer syntaxes.
struct ContextOffer {
  Le16 id;
  std::uint8_t transfer_syntax_count;
  std::uint8_t reserved;
  Syntax interface;
};

struct ContextResult {
  static constexpr std::uint16_t kRejected = 2;
  static constexpr std::uint16_t kUnknownInterface = 1;
  static constexpr std::uint16_t kUnknownTransferSyntax = 2;

  Le16 result;
  Le16 reason;
  Syntax transfer_syntax;
};

// Begins a request, a response and a fault.
struct CallHeader {
  Le32 remaining_size;
  Le16 context_id;
  Le16 operation;  // Zero except in a request.
};

std::optional<Service> SelectService(std::string_view pipe_name, const ContextOffer& offer) {
  for (std::size_t index = 0; index < kInterfaces.size(); ++index) {
    const Interface& interface = kInterfaces[index];
    if (interface.pipe_name == pipe_name && interface.syntax == GetBytes(offer.interface)) {
      return static_cast<Service>(index);
    }
  }
  return std::nullopt;
}

ContextResult SelectSyntax(std::string_view transfer_syntaxes) {
  for (std::size_t offset = 0; offset < transfer_syntaxes.size(); offset += sizeof(Syntax)) {
    if (transfer_syntaxes.substr(offset).starts_with(kNdrSyntax)) {
      return {.transfer_syntax = ReadStructure<Syntax>(kNdrSyntax).value()};
    }
  }
  return {ContextResult::kRejected, ContextResult::kUnknownTransferSyntax};
}

}  // namespace

std::optional<Service> FindService(std::string_view name) {
  if (name.starts_with('\\')) name.remove_prefix(1);
  for (const Service service : {Service::kSrvsvc, Service::kLsarpc, Service::kWkssvc}) {
    if (files::FoldName(name) == files::FoldName(kInterfaces[ToInteger(service)].pipe_name)) {
      return service;
    }
  }
  return std::nullopt;
}

struct Pipe::PduHeader {
  std::uint8_t major_version = 5;
  std::uint8_t minor_version = 0;
  PduType type{};
  std::uint8_t flags = kFirstFragment | kLastFragment;
  Le32 data_representation = kLittleEndianRepresentation;
  Le16 size;
  Le16 authentication_size;
  Le32 call_id;
};

bool Pipe::WriteBytes(std::string_view bytes) {
  is_broken_ |= input_.size() + arguments_.size() + bytes.size() > kMaxInputSize;
  if (!is_broken_) input_ += bytes;
  while (!is_broken_) {
    const auto header = ReadStructure<PduHeader>(input_);
    if (!header || header->size > input_.size()) break;
    is_broken_ =
        header->size < sizeof(PduHeader) || !output_.empty() || unanswered_call_ ||
        !HandlePdu(*header,
                   std::string_view(input_).substr(0, header->size).substr(sizeof(PduHeader)));
    input_.erase(0, header->size);
  }
  return !is_broken_;
}

std::optional<Pipe::Message> Pipe::ReadMessage(std::size_t max_size) {
  if (output_.empty()) return std::nullopt;
  Message message{output_.front().substr(0, max_size), output_.front().size() <= max_size};
  output_.front().erase(0, max_size);
  if (message.is_complete) output_.pop_front();
  return message;
}

std::size_t Pipe::GetBufferedByteCount() const {
  return input_.capacity() + arguments_.capacity() + output_.size() * max_fragment_size_;
}

void Pipe::ExportState(proto::smb::Pipe& state) const {
  state.set_service(ToInteger(service_));
  state.set_input(input_);
  state.set_arguments(arguments_);
  state.mutable_output()->Assign(output_.begin(), output_.end());
  for (const auto& [id, service] : bindings_) (*state.mutable_bindings())[id] = ToInteger(service);
  state.set_max_fragment_size(static_cast<std::uint32_t>(max_fragment_size_));
  state.set_is_broken(is_broken_);
}

void Pipe::ImportState(const proto::smb::Pipe& state) {
  input_ = state.input();
  arguments_ = state.arguments();
  output_.assign(state.output().begin(), state.output().end());
  for (const auto& [id, service] : state.bindings())
    bindings_.emplace(id, static_cast<Service>(service));
  max_fragment_size_ = state.max_fragment_size();
  is_broken_ = state.is_broken();
}

bool Pipe::HandlePdu(const PduHeader& header, std::string_view body) {
  if (header.major_version != PduHeader().major_version ||
      header.data_representation != kLittleEndianRepresentation) {
    return false;
  }
  if (header.authentication_size != 0) {
    if (header.type != PduType::kBind) return false;
    // The reason is an unknown authentication type; then follows the one supported version, 5.0.
    QueuePdu({.type = PduType::kBindNak, .call_id = header.call_id}, "\x08\0\x01\x05\0\0\0\0"sv);
    return true;
  }
  if (header.type == PduType::kRequest) return HandleRequest(header, body);
  return (header.type == PduType::kBind || header.type == PduType::kAlterContext) &&
         HandleBind(header, body);
}

bool Pipe::HandleBind(const PduHeader& header, std::string_view body) {
  const auto contexts = ReadStructure<ContextCount>(body, sizeof(BindParameters));
  if (!contexts) return false;
  const bool is_bind = header.type == PduType::kBind;
  const std::uint16_t fragment_size =
      std::clamp(ReadStructure<BindParameters>(body)->max_receive_size.value(), kMinFragmentSize,
                 kMaxFragmentSize);
  max_fragment_size_ = fragment_size;
  std::string response(GetBytes(BindParameters{fragment_size, fragment_size, 1}));
  // The endpoint's size and name, padded to a multiple of 4.
  const std::string_view pipe_name = kInterfaces[ToInteger(service_)].pipe_name;
  if (is_bind) response.append("\x0D\0\\PIPE\\"sv).append(pipe_name);
  response.append(is_bind ? 2 : 4, '\0');
  AppendStructure(response, ContextCount{contexts->count});

  std::size_t offset = sizeof(BindParameters) + sizeof(ContextCount);
  for (int index = 0; index < contexts->count; ++index) {
    const auto offer = ReadStructure<ContextOffer>(body, offset);
    if (!offer) return false;
    offset += sizeof(ContextOffer);
    const auto syntaxes = ReadBytes(body, offset, offer->transfer_syntax_count * sizeof(Syntax));
    if (!syntaxes) return false;
    offset += syntaxes->size();
    const std::optional<Service> service = SelectService(pipe_name, *offer);
    const ContextResult result =
        service ? SelectSyntax(*syntaxes)
                : ContextResult{ContextResult::kRejected, ContextResult::kUnknownInterface};
    if (service && result.result == 0) {
      std::erase_if(bindings_, [&](const auto& binding) { return binding.second == service; });
      bindings_[offer->id] = *service;
    }
    AppendStructure(response, result);
  }
  QueuePdu({.type = is_bind ? PduType::kBindAck : PduType::kAlterContextResponse,
            .call_id = header.call_id},
           response);
  return true;
}

bool Pipe::HandleRequest(const PduHeader& header, std::string_view body) {
  constexpr std::size_t kUuidSize = 16;
  const std::size_t offset =
      sizeof(CallHeader) + ((header.flags & kHasObjectUuid) != 0 ? kUuidSize : 0);
  if (body.size() < offset) return false;
  const CallHeader call = ReadStructure<CallHeader>(body).value();
  if ((header.flags & kFirstFragment) != 0) arguments_.clear();
  arguments_ += body.substr(offset);
  if ((header.flags & kLastFragment) == 0) return true;

  std::string arguments = std::exchange(arguments_, {});
  unanswered_call_ = {header.call_id, call.context_id};
  if (const auto binding = bindings_.find(call.context_id); binding != bindings_.end()) {
    call_ = Call{binding->second, call.operation, std::move(arguments)};
  } else {
    CompleteCall(Fail(Fault::kUnknownInterface));
  }
  return true;
}

void Pipe::CompleteCall(const CallResult& result) {
  const CallId call = std::exchange(unanswered_call_, std::nullopt).value();
  if (!result) {
    return QueuePdu({.type = PduType::kFault, .call_id = call.id},
                    std::string(GetBytes(CallHeader{.context_id = call.context_id}))
                        .append(GetBytes(Le64(ToInteger(result.error())))));
  }
  const std::size_t part_size =
      (max_fragment_size_ - sizeof(PduHeader) - sizeof(CallHeader)) / 8 * 8;
  for (std::size_t start = 0; start < result->size(); start += part_size) {
    const std::size_t remaining_size = result->size() - start;
    const auto flags = static_cast<std::uint8_t>((start == 0 ? kFirstFragment : 0) |
                                                 (remaining_size <= part_size ? kLastFragment : 0));
    QueuePdu({.type = PduType::kResponse, .flags = flags, .call_id = call.id},
             std::string(GetBytes(CallHeader{ToLe32(remaining_size), call.context_id}))
                 .append(*result, start, part_size));
  }
}

void Pipe::QueuePdu(PduHeader header, std::string_view body) {
  header.size = ToLe16(sizeof(header) + body.size());
  output_.emplace_back(GetBytes(header)).append(body);
}

}  // namespace godwit::frontend::rpc
