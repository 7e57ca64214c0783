#pragma once

// The NTSTATUS codes that only SMB needs.

#include "base/status.h"

namespace godwit::frontend::smb {

inline constexpr Status kNotifyCleanup{0x0000010B};
inline constexpr Status kNotifyEnumerateDirectory{0x0000010C};
inline constexpr Status kBufferOverflow{0x80000005};  // The response has the part that fits.
inline constexpr Status kNoMoreEas{0x80000012};
inline constexpr Status kInvalidEaName{0x80000013};
inline constexpr Status kEaListInconsistent{0x80000014};
inline constexpr Status kInvalidInfoClass{0xC0000003};
inline constexpr Status kInfoLengthMismatch{0xC0000004};
inline constexpr Status kNoSuchFile{0xC000000F};
inline constexpr Status kMoreProcessingRequired{0xC0000016};
inline constexpr Status kInvalidViewSize{0xC000001F};
inline constexpr Status kBufferTooSmall{0xC0000023};  // The response has the required size.
inline constexpr Status kEasNotSupported{0xC000004F};
inline constexpr Status kEaTooLarge{0xC0000050};
inline constexpr Status kNoEasOnFile{0xC0000052};
inline constexpr Status kBadImpersonationLevel{0xC00000A5};
inline constexpr Status kPipeDisconnected{0xC00000B0};
inline constexpr Status kPipeEmpty{0xC00000D9};
inline constexpr Status kInternalError{0xC00000E5};
inline constexpr Status kInvalidOplockProtocol{0xC00000E3};
inline constexpr Status kFsDriverRequired{0xC000019C};
inline constexpr Status kSessionExpired{0xC000035C};
inline constexpr Status kNotAReparsePoint{0xC0000275};
inline constexpr Status kNoPreauthHashOverlap{0xC05D0000};

}  // namespace godwit::frontend::smb
