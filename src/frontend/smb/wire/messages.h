#pragma once

// The fixed parts of the messages of MS-SMB2 section 2.2. Offsets in them count from the header.

#include <array>
#include <cstdint>

#include "frontend/smb/wire/encoding.h"

namespace godwit::frontend::smb {

using Guid = std::array<char, 16>;
using Signature = std::array<char, 16>;

inline constexpr std::size_t kBytesPerCredit = std::size_t{64} << 10;
// Of a read, a write or a query. A buffer of this size stays in the processor's cache.
inline constexpr std::uint32_t kMaxPayloadSize = 1 << 20;

enum class Command : std::uint16_t {
  kNegotiate,
  kSessionSetup,
  kLogoff,
  kTreeConnect,
  kTreeDisconnect,
  kCreate,
  kClose,
  kFlush,
  kRead,
  kWrite,
  kLock,
  kIoctl,
  kCancel,
  kEcho,
  kQueryDirectory,
  kChangeNotify,
  kQueryInfo,
  kSetInfo,
  kOplockBreak,
};

enum class Dialect : std::uint16_t {
  kNone = 0,
  kSmb202 = 0x202,
  kSmb210 = 0x210,
  kWildcard = 0x2FF,  // Answers a multi-protocol negotiate; the client then negotiates again.
  kSmb300 = 0x300,
  kSmb302 = 0x302,
  kSmb311 = 0x311,
};

enum class InfoType : std::uint8_t { kFile = 1, kFileSystem, kSecurity, kQuota };

struct Header {
  static constexpr std::uint32_t kProtocolId = 0x424D53FE;
  static constexpr std::uint32_t kResponse = 0x1;
  static constexpr std::uint32_t kAsync = 0x2;
  static constexpr std::uint32_t kRelated = 0x4;
  static constexpr std::uint32_t kSigned = 0x8;
  static constexpr std::uint32_t kReplay = 0x20000000;

  Command GetCommand() const { return Command{command.value()}; }
  std::size_t GetCreditCharge() const { return std::max<std::size_t>(credit_charge, 1); }
  // Of a request, from dialect 3.0 on.
  std::uint16_t GetChannelSequence() const { return static_cast<std::uint16_t>(status); }
  bool HasFlag(std::uint32_t flag) const { return (flags & flag) != 0; }
  // Only Linux's kernel client sends process IDs. Windows and macOS send 0xFEFF, and others zero.
  bool IsFromLinux() const { return !HasFlag(kAsync) && process_id != 0 && process_id != 0xFEFF; }

  // With kAsync, the ID replaces `process_id` and `tree_id`.
  std::uint64_t GetAsyncId() const { return std::uint64_t{tree_id} << 32 | process_id; }
  void SetAsyncId(std::uint64_t id) {
    flags |= kAsync;
    process_id = static_cast<std::uint32_t>(id);
    tree_id = static_cast<std::uint32_t>(id >> 32);
  }

  Le32 protocol_id = kProtocolId;
  Le16 structure_size = 64;
  Le16 credit_charge;
  Le32 status;
  Le16 command;
  Le16 credit_count;  // Requested or granted.
  Le32 flags;
  Le32 next_command;
  Le64 message_id;
  Le32 process_id;
  Le32 tree_id;
  Le64 session_id;
  Signature signature;
};

struct TransformHeader {
  static constexpr std::uint32_t kProtocolId = 0x424D53FD;

  Le32 protocol_id = kProtocolId;
  Signature signature;
  std::array<Le64, 2> nonce;
  Le32 message_size;
  Le16 reserved;
  Le16 flags = 1;
  Le64 session_id;
};

struct FileId {
  Le64 persistent_id;
  Le64 volatile_id;
};

// Locates a variable part of a message.
template <typename Offset, typename Size>
struct Extent {
  std::optional<std::string_view> ReadFrom(std::string_view message) const {
    return ReadBytes(message, offset, size);
  }

  Offset offset;
  Size size;
};

// The offset of the variable part that follows Body.
template <typename Body>
inline constexpr std::uint16_t kPayloadOffset = sizeof(Header) + sizeof(Body);

struct FileTimes {
  Le64 creation_time;
  Le64 access_time;
  Le64 modification_time;
  Le64 change_time;
};

struct FileSummary {
  FileTimes times;
  Le64 allocated_size;
  Le64 size;
  Le32 attributes;
};

struct EmptyBody {
  Le16 structure_size = 4;
  Le16 reserved;
};

struct ErrorResponse {
  Le16 structure_size = 9;
  std::array<char, 7> no_error_data;
};

struct BufferTooSmallResponse {
  Le16 structure_size = 9;
  Le16 reserved;
  Le32 byte_count = 4;
  Le32 required_size;
};

struct NegotiateRequest {
  Le16 structure_size = 36;
  Le16 dialect_count;
  Le16 security_mode;
  Le16 reserved;
  Le32 capabilities;
  Guid client_guid;
  Le32 context_offset;
  Le16 context_count;
  Le16 reserved2;
};

struct NegotiateResponse {
  Le16 structure_size = 65;
  Le16 security_mode;
  Le16 dialect;
  Le16 context_count;
  Guid server_guid;
  Le32 capabilities;
  Le32 max_transact_size;
  Le32 max_read_size;
  Le32 max_write_size;
  Le64 system_time;
  Le64 start_time;
  Extent<Le16, Le16> token;
  Le32 context_offset;
};

// The bits of `security_mode`.
inline constexpr std::uint16_t kSigningEnabled = 0x1;
inline constexpr std::uint16_t kSigningRequired = 0x2;

struct SessionSetupRequest {
  static constexpr std::uint8_t kBinding = 0x1;

  Le16 structure_size = 25;
  std::uint8_t flags;
  std::uint8_t security_mode;
  Le32 capabilities;
  Le32 channel;
  Extent<Le16, Le16> token;
  Le64 previous_session_id;
};

struct SessionSetupResponse {
  static constexpr std::uint16_t kGuest = 0x1;
  static constexpr std::uint16_t kAnonymous = 0x2;
  static constexpr std::uint16_t kEncryptData = 0x4;

  Le16 structure_size = 9;
  Le16 flags;
  Extent<Le16, Le16> token;
};

struct TreeConnectRequest {
  Le16 structure_size = 9;
  Le16 flags;
  Extent<Le16, Le16> path;
};

struct TreeConnectResponse {
  static constexpr std::uint8_t kDisk = 1;
  static constexpr std::uint8_t kPipe = 2;
  static constexpr std::uint32_t kEncryptData = 0x8000;           // Of `flags`.
  static constexpr std::uint32_t kContinuousAvailability = 0x10;  // Of `capabilities`.

  Le16 structure_size = 16;
  std::uint8_t share_type;
  std::uint8_t reserved;
  Le32 flags;
  Le32 capabilities;
  Le32 maximal_access;
};

struct CreateRequest {
  static constexpr std::uint32_t kDirectory = 0x1;
  static constexpr std::uint32_t kWriteThrough = 0x2;
  static constexpr std::uint32_t kNoBuffering = 0x8;
  static constexpr std::uint32_t kNonDirectory = 0x40;
  static constexpr std::uint32_t kDeleteOnClose = 0x1000;
  static constexpr std::uint32_t kOpenByFileId = 0x2000;
  static constexpr std::uint32_t kBackupIntent = 0x4000;
  static constexpr std::uint32_t kReserveOpfilter = 0x100000;

  Le16 structure_size = 57;
  std::uint8_t security_flags;
  std::uint8_t oplock_level;
  Le32 impersonation_level;
  std::array<char, 16> reserved;
  Le32 access;
  Le32 attributes;
  Le32 share_access;
  Le32 disposition;
  Le32 options;
  Extent<Le16, Le16> path;
  Extent<Le32, Le32> contexts;
};

struct CreateResponse {
  Le16 structure_size = 89;
  std::uint8_t oplock_level;
  std::uint8_t flags;
  Le32 action;
  FileSummary summary;
  Le32 reserved;
  FileId file_id;
  Extent<Le32, Le32> contexts;
};

struct CloseRequest {
  static constexpr std::uint16_t kQueryAttributes = 0x1;

  Le16 structure_size = 24;
  Le16 flags;
  Le32 reserved;
  FileId file_id;
};

struct CloseResponse {
  Le16 structure_size = 60;
  Le16 flags;
  Le32 reserved;
  FileSummary summary;
};

struct FlushRequest {
  Le16 structure_size = 24;
  std::array<char, 6> reserved;
  FileId file_id;
};

struct ReadRequest {
  Le16 structure_size = 49;
  std::uint8_t padding;
  std::uint8_t flags;
  Le32 length;
  Le64 offset;
  FileId file_id;
  Le32 minimum_count;
  std::array<char, 12> rdma_fields;
};

struct ReadResponse {
  Le16 structure_size = 17;
  Extent<Le16, Le32> data;
  Le64 reserved;
};

struct WriteRequest {
  static constexpr std::uint32_t kWriteThrough = 0x1;

  Le16 structure_size = 49;
  Extent<Le16, Le32> data;
  Le64 offset;
  FileId file_id;
  std::array<char, 12> rdma_fields;
  Le32 flags;
};

struct WriteResponse {
  Le16 structure_size = 17;
  Le16 reserved;
  Le32 byte_count;
  Le64 reserved2;
};

// Followed by `element_count` LockRequestElements, of which `structure_size` includes one.
struct LockRequest {
  Le16 structure_size = 48;
  Le16 element_count;
  Le32 sequence;
  FileId file_id;
};

struct LockRequestElement {
  Le64 offset;
  Le64 length;
  Le32 flags;
  Le32 reserved;
};

struct IoctlRequest {
  static constexpr std::uint32_t kFileSystemControl = 0x1;

  Le16 structure_size = 57;
  Le16 reserved;
  Le32 control_code;
  FileId target;  // Some control codes have none.
  Extent<Le32, Le32> input;
  Le32 max_input_size;
  Extent<Le32, Le32> output;
  Le32 max_output_size;
  Le32 flags;
  Le32 reserved2;
};

struct IoctlResponse {
  Le16 structure_size = 49;
  Le16 reserved;
  Le32 control_code;
  FileId target;
  Extent<Le32, Le32> input;
  Extent<Le32, Le32> output;
  Le64 reserved2;
};

struct QueryDirectoryRequest {
  static constexpr std::uint8_t kRestart = 0x1;
  static constexpr std::uint8_t kSingleEntry = 0x2;
  static constexpr std::uint8_t kReopen = 0x10;

  Le16 structure_size = 33;
  std::uint8_t info_class;
  std::uint8_t flags;
  Le32 file_index;
  FileId file_id;
  Extent<Le16, Le16> pattern;
  Le32 max_output_size;
};

struct ChangeNotifyRequest {
  Le16 structure_size = 32;
  Le16 flags;
  Le32 max_output_size;
  FileId file_id;
  Le32 filter;
  Le32 reserved;
};

struct QueryInfoRequest {
  Le16 structure_size = 41;
  InfoType info_type;
  std::uint8_t info_class;
  Le32 max_output_size;
  Le16 input_offset;
  Le16 reserved;
  Le32 input_size;
  Le32 additional_information;
  Le32 flags;
  FileId file_id;
};

// Of QUERY_DIRECTORY and QUERY_INFO.
struct QueryResponse {
  Le16 structure_size = 9;
  Extent<Le16, Le32> output;
};

struct SetInfoRequest {
  Le16 structure_size = 33;
  InfoType info_type;
  std::uint8_t info_class;
  Le32 input_size;
  Le16 input_offset;
  Le16 reserved;
  Le32 additional_information;
  FileId file_id;
};

struct SetInfoResponse {
  Le16 structure_size = 2;
};

}  // namespace godwit::frontend::smb
