#include "apps/godwit/command.h"

#include <iostream>

#include <CLI/CLI.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <fmt/format.h>

#include "apps/godwit/command_reference.h"
#include "base/parse_integer.h"
#include "client/run_task.h"

namespace godwit::cli {
namespace {

// By itself, CLI11 converts "" to 0, "010" to 8, "-1" to the largest integer, and "7" to true.
template <typename Value>
std::string NormalizeValue(const Value& /*type*/, const std::string& text) {
  const auto make_error = [&](std::string_view expected) {
    return CLI::ValidationError(fmt::format("{:?} is invalid; expected {}", text, expected));
  };
  if constexpr (std::is_same_v<Value, bool>) {
    if (!boost::iequals(text, "yes") && !boost::iequals(text, "no")) throw make_error("yes or no");
  } else if constexpr (std::is_floating_point_v<Value>) {
    if (text.empty()) throw make_error("a number");
  } else if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
    using Integer = std::make_unsigned_t<Value>;
    if (const auto value = ParseInteger<Integer>(text)) return fmt::to_string(*value);
    throw make_error(fmt::format("an integer from 0 to {}", std::numeric_limits<Integer>::max()));
  }
  return text;
}

template <typename Value>
std::string NormalizeValue(const std::optional<Value>& /*type*/, const std::string& text) {
  return NormalizeValue(Value{}, text);
}

// std::filesystem and fmt::print throw, and a Task does not pass an exception to its caller.
[[noreturn]] void ReportUncaughtException() {
  if (!std::current_exception()) std::abort();
  try {
    throw;
  } catch (const std::exception& error) {
    std::cerr << "godwit: " << error.what() << '\n';
  }
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

// The global options, and the action that parsing selects.
struct Command::Program {
  CommandResult RunWithSession(const std::function<CommandTask(Context&)>& run) {
    if (configuration_path.empty()) {
      return FailUsage("the cluster is not named; expected --config FILE or $GODWIT_CONFIG");
    }
    const auto timeout = ConvertSeconds("--timeout", timeout_seconds);
    if (!timeout) return Fail(timeout.error());
    const auto configuration = client::ReadConfiguration(configuration_path);
    if (!configuration) return FailUsage(configuration.error());
    platform::EventLoop loop;
    client::Session session(loop, *configuration,
                            {.node = node, .connect_timeout = *timeout, .retry_timeout = *timeout});
    Context context{*configuration, session, node, *timeout, is_json};
    CommandResult result = client::RunTask(loop, run(context));
    // Waits for the release, so that the user's next command cannot conflict with this one.
    if (result || result.error().status != Status::kSessionLost) {
      std::ignore = client::RunTask(loop, session.LogOff());
    }
    exit_code = context.exit_code;
    return result;
  }

  std::vector<std::string> unparsed_words;  // In reverse order, as CLI11 consumes them.
  std::string configuration_path;
  std::optional<NodeId> node;
  double timeout_seconds = 20;  // Longer than any failover.
  bool is_json = false;
  std::function<CommandResult()> action;
  int exit_code = 0;
};

int Command::RunProgram(int argument_count, char** arguments, void (*define_commands)(Command)) {
  // The server reports a name that is not UTF-8; Protocol Buffers need not print it as well.
  const google::protobuf::LogSilencer log_silencer;
  std::set_terminate(ReportUncaughtException);
  Program program;
  CLI::App parser("Uses and administers a Godwit cluster.", "godwit");
  parser.fallthrough();
  parser.set_version_flag("--version", GODWIT_VERSION);
  parser.add_option("--config", program.configuration_path, "The cluster's client.toml")
      ->type_name("FILE")
      ->envname("GODWIT_CONFIG");
  Command root(program, parser);
  root.AddOption("--node ID", program.node, "Connect through this node");
  root.AddOption("--timeout SECONDS", program.timeout_seconds,
                 "How long to wait for an unavailable cluster (default: 20)");
  root.AddFlag("--json", program.is_json, "Print JSON instead of tables");
  define_commands(root);
  // For the package, so --help omits them.
  Command manual = root.AddCommand("print-manual-page", "Print godwit(1)");
  manual.SetLocalAction([&] {
    fmt::print("{}", BuildManualPage(parser));
    return CommandResult();
  });
  std::vector<std::string> typed_words;
  Command completions =
      root.AddCommand("list-completions", "List what can follow the words after --");
  completions.AddTrailingArguments(typed_words);
  completions.SetLocalAction([&] {
    fmt::print("{}\n", fmt::join(ListCompletions(parser, typed_words), "\n"));
    return CommandResult();
  });
  for (const Command hidden : {manual, completions}) hidden.parser_->group("");
  parser.footer(std::string(kExitCodeHelp));

  CommandResult result;
  try {
    program.unparsed_words.assign(std::reverse_iterator(arguments + argument_count),
                                  std::reverse_iterator(arguments + 1));
    parser.parse(program.unparsed_words);
    result = program.action();
    if (result && std::fflush(stdout) != 0) result = FailSystemCall("write", "standard output");
  } catch (const CLI::ParseError& error) {
    // For a misspelled command, CLI11 would report only that a command is missing.
    std::vector<std::string> words = parser.remaining(/*recurse=*/true);
    std::erase(words, "--");
    if (error.get_exit_code() == 0 || words.empty()) {
      return parser.exit(error) == 0 ? 0 : GetExitCode(Status::kInvalidParameter);
    }
    result = FailUsage(fmt::format("unexpected argument {:?}; see --help", words.front()));
  } catch (const std::system_error& error) {  // From std::filesystem and fmt::print.
    result = FailLocally(error.what());
  }
  if (result) return program.exit_code;
  PrintDiagnostic("godwit: {}\n", DescribeError(result.error()));
  return GetExitCode(result.error().status);
}

Command Command::AddCommand(const std::string& name, const std::string& description,
                            const std::string& examples) {
  parser_->require_subcommand(1);
  CLI::App& parser = *parser_->add_subcommand(name, description);
  std::string footer;
  std::istringstream lines(examples);
  for (std::string line; std::getline(lines, line);) footer += "\n  " + line;
  parser.footer(footer.empty() ? "" : "Examples:" + footer);
  return {*program_, parser};
}

void Command::SetAction(std::function<CommandTask(Context&)> run) {
  SetLocalAction(
      [program = program_, run = std::move(run)] { return program->RunWithSession(run); });
}

void Command::SetLocalAction(std::function<CommandResult()> run) {
  parser_->callback([program = program_, run = std::move(run)] { program->action = run; });
}

template <typename Value>
void Command::AddOption(const std::string& name, Value& value, const std::string& description,
                        bool is_required) {
  const std::size_t space_index = name.find(' ');
  const bool is_positional = space_index == std::string::npos;
  CLI::Option& option = *parser_->add_option(name.substr(0, space_index), value, description);
  option.required(is_required)->type_name(is_positional ? "" : name.substr(space_index + 1));
  if (!is_positional) option.allow_extra_args(false);
  option.transform([&value](const std::string& text) { return NormalizeValue(value, text); });
}

void Command::AddFlag(const std::string& name, bool& value, const std::string& description) {
  parser_->add_flag(name, value, description);
}

void Command::AddTrailingArguments(std::vector<std::string>& values) {
  // As a positional argument, "[a,b]" would become two values.
  parser_->preparse_callback([&words = program_->unparsed_words, &values](std::size_t) {
    const auto separator = std::find(words.rbegin(), words.rend(), "--");
    if (separator == words.rend()) return;
    values.assign(separator + 1, words.rend());
    words.erase(words.begin(), separator.base());
  });
}

Result<Duration, Error> ConvertSeconds(std::string_view name, double seconds) {
  constexpr double kMaxSeconds = 1'000'000;
  if (seconds >= 0 && seconds <= kMaxSeconds) {
    return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
  }
  return FailUsage(
      fmt::format("{} {} is invalid; expected 0 to {} seconds", name, seconds, kMaxSeconds));
}

using Text = const std::string&;
template void Command::AddOption(Text, std::string&, Text, bool);
template void Command::AddOption(Text, std::optional<std::string>&, Text, bool);
template void Command::AddOption(Text, std::vector<std::string>&, Text, bool);
template void Command::AddOption(Text, std::uint32_t&, Text, bool);
template void Command::AddOption(Text, std::uint64_t&, Text, bool);
template void Command::AddOption(Text, std::optional<std::uint64_t>&, Text, bool);
template void Command::AddOption(Text, std::optional<double>&, Text, bool);
template void Command::AddOption(Text, std::optional<std::uint32_t>&, Text, bool);
template void Command::AddOption(Text, std::optional<bool>&, Text, bool);

}  // namespace godwit::cli
