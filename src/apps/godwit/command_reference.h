#pragma once

#include <span>
#include <string>
#include <vector>

namespace CLI {
class App;
}

// The manual page and the shell's completions, both derived from the command line's definition.
namespace godwit::cli {

// Returns roff source.
std::string BuildManualPage(const CLI::App& program);

// Returns the commands and options that can follow `words`. It is empty where a value must.
std::vector<std::string> ListCompletions(const CLI::App& program,
                                         std::span<const std::string> words);

}  // namespace godwit::cli
