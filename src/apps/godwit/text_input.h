#pragma once

#include <cstddef>
#include <string>

#include "apps/godwit/errors.h"

namespace godwit::cli {

// Returns the UTF-8 text of a file, or of standard input for "-", without a byte order mark and
// with
// "\n" as the line ending. Another encoding, or more than `max_size` bytes, is a usage error.
Result<std::string, Error> ReadTextFile(const std::string& path, std::size_t max_size);

// These read a password from the terminal, and from standard input that is no terminal.
std::string PromptForPassword(const char* prompt);
Result<std::string, Error> ReadPasswordLine();

}  // namespace godwit::cli
