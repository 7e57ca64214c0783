#include "apps/godwit/command_reference.h"

#include <algorithm>

#include <CLI/CLI.hpp>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace godwit::cli {
namespace {

// A line that starts with a period or an apostrophe would be a request.
std::string EscapeRoff(const std::string& text) {
  return "\\&" +
         absl::StrReplaceAll(
             text, {{"\\", "\\e"}, {"-", "\\-"}, {"'", "\\(aq"}, {"`", "\\(ga"}, {"\n", "\n\\&"}});
}

std::vector<const CLI::App*> ListSubcommands(const CLI::App& command) {
  return command.get_subcommands([](const CLI::App* other) { return !other->get_group().empty(); });
}

std::string DescribeOptions(const CLI::App& command) {
  std::string text;
  for (const CLI::Option* option : command.get_options()) {
    if (option == command.get_help_ptr()) continue;
    const std::string name = option->get_name(/*positional=*/true, /*all_options=*/true);
    const bool has_value = option->nonpositional() && option->get_items_expected_max() > 0;
    text += fmt::format(".TP\n.B {}\n{}\n",
                        EscapeRoff(has_value ? name + " " + option->get_type_name() : name),
                        EscapeRoff(option->get_description()));
  }
  return text;
}

std::string FormatFooter(const CLI::App& command) {
  const std::string footer = command.get_footer();
  return footer.empty() ? "" : fmt::format(".PP\n.nf\n{}\n.fi\n", EscapeRoff(footer));
}

std::string DescribeCommands(const CLI::App& parent, const std::string& parent_name) {
  std::string text;
  for (const CLI::App* command : ListSubcommands(parent)) {
    const std::string name = parent_name + " " + command->get_name();
    if (!ListSubcommands(*command).empty()) {
      text += DescribeCommands(*command, name);
      continue;
    }
    text +=
        fmt::format(".SS {}\n{}\n{}{}", EscapeRoff(name), EscapeRoff(command->get_description()),
                    DescribeOptions(*command), FormatFooter(*command));
  }
  return text;
}

}  // namespace

std::string BuildManualPage(const CLI::App& program) {
  return fmt::format(
      ".TH GODWIT 1 \"\" \"Godwit {}\"\n"
      ".SH NAME\ngodwit \\- use and administer a Godwit cluster\n"
      ".SH SYNOPSIS\n.B godwit\n[OPTIONS] COMMAND [ARGUMENTS]\n"
      ".SH OPTIONS\n{}.SH COMMANDS\n{}.SH EXIT STATUS\n{}"
      ".SH SEE ALSO\n.BR godwitd (8),\n/usr/share/doc/godwit\n",
      GODWIT_VERSION, DescribeOptions(program), DescribeCommands(program, "godwit"),
      FormatFooter(program));
}

std::vector<std::string> ListCompletions(const CLI::App& program,
                                         std::span<const std::string> words) {
  const CLI::App* command = &program;
  bool expects_value = false;
  for (const std::string& word : words) {
    if (std::exchange(expects_value, false)) continue;
    for (const CLI::App* scope : {&program, command}) {
      const CLI::Option* option =
          word.starts_with('-') ? scope->get_option_no_throw(word) : nullptr;
      expects_value |= option != nullptr && option->get_items_expected_max() > 0;
    }
    const std::vector<const CLI::App*> subcommands = ListSubcommands(*command);
    const auto subcommand = std::ranges::find(subcommands, word, &CLI::App::get_name);
    if (subcommand != subcommands.end()) command = *subcommand;
  }
  if (expects_value) return {};
  std::vector<std::string> candidates;
  for (const CLI::App* subcommand : ListSubcommands(*command)) {
    candidates.push_back(subcommand->get_name());
  }
  for (const CLI::App* scope : {&program, command}) {
    for (const CLI::Option* option : scope->get_options()) {
      for (const std::string& name : option->get_lnames()) candidates.push_back("--" + name);
    }
  }
  return candidates;
}

}  // namespace godwit::cli
