#pragma once

#include <cstdio>
#include <string>
#include <string_view>

#include <fmt/format.h>

#include "client/error.h"

namespace godwit::cli {

// Its status selects the exit code.
using Error = client::Error;
using CommandResult = Result<void, Error>;

inline constexpr std::string_view kExitCodeHelp =
    "Exit codes:\n"
    "  0 success   1 other failure   2 invalid argument or configuration   3 not found\n"
    "  4 in use or locked   5 access denied   6 already exists\n"
    "  7 cluster unavailable or session lost   8 comparison failed\n"
    "  9 incomplete result   10 doctor found a problem   11 done, but clients were disconnected";
inline constexpr int kIncompleteExitCode = 9;
inline constexpr int kProblemExitCode = 10;
inline constexpr int kDisconnectionExitCode = 11;

int GetExitCode(Status status);

// Prints to standard error. Unlike fmt::print, it ignores a failure, which must not end a command.
template <typename... Arguments>
void PrintDiagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  std::fwrite(text.data(), 1, text.size(), stderr);
}

// Returns the error's message, or else the meaning of its status.
std::string DescribeError(const Error& error);

tl::unexpected<Error> FailUsage(std::string message);
// For a failure on this host.
tl::unexpected<Error> FailLocally(std::string message);
// Both give `cannot VERB "SUBJECT": CAUSE`. The first takes the cause from errno.
tl::unexpected<Error> FailSystemCall(std::string_view verb, const std::string& subject);
tl::unexpected<Error> FailOperation(std::string_view verb, const std::string& subject,
                                    const Error& cause);

}  // namespace godwit::cli
