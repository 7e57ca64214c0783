#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "apps/godwit/errors.h"
#include "client/session.h"

namespace CLI {
class App;
}

namespace godwit::cli {

// What a command that talks to a cluster receives.
struct Context {
  const client::Configuration& configuration;
  client::Session& session;  // Connects for its first request.
  std::optional<NodeId> node;
  Duration timeout{};
  bool is_json = false;
  int exit_code = 0;  // Of a command that returns no error.
};

using CommandTask = Task<CommandResult>;

// One word of the command line, such as `cluster` or its `start`. It hides CLI11, whose headers
// take longer to compile than any command.
class Command {
 public:
  // Parses the command line that `define_commands` describes, runs it and returns the exit code.
  static int RunProgram(int argument_count, char** arguments, void (*define_commands)(Command));

  // `examples`, one per line, end the command's --help.
  Command AddCommand(const std::string& name, const std::string& description,
                     const std::string& examples = {});

  // Both return the object that `run` receives, for binding its members with the methods below.
  template <typename Arguments>
  Arguments& SetAction(CommandTask (*run)(Context&, const Arguments&)) {
    const auto arguments = std::make_shared<Arguments>();
    SetAction([run, arguments](Context& context) { return run(context, *arguments); });
    return *arguments;
  }
  // For a command that needs no client.toml.
  template <typename Arguments>
  Arguments& SetLocalAction(CommandResult (*run)(const Arguments&)) {
    const auto arguments = std::make_shared<Arguments>();
    SetLocalAction([run, arguments] { return run(*arguments); });
    return *arguments;
  }
  void SetAction(std::function<CommandTask(Context&)> run);
  void SetLocalAction(std::function<CommandResult()> run);

  // `name` is "--name VALUE", "-n,--name VALUE", or "NAME" for a positional argument. Value is one
  // of the types at the end of command.cc.
  template <typename Value>
  void AddRequired(const std::string& name, Value& value, const std::string& description) {
    AddOption(name, value, description, true);
  }
  template <typename Value>
  void AddOption(const std::string& name, Value& value, const std::string& description,
                 bool is_required = false);
  void AddFlag(const std::string& name, bool& value, const std::string& description);
  // `values` receives the words after "--" exactly as they are.
  void AddTrailingArguments(std::vector<std::string>& values);

 private:
  struct Program;

  Command(Program& program, CLI::App& parser) : program_(&program), parser_(&parser) {}

  Program* program_;
  CLI::App* parser_;
};

// Converts the value of the option `name`.
Result<Duration, Error> ConvertSeconds(std::string_view name, double seconds);

}  // namespace godwit::cli
