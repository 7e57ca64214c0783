#include <fmt/format.h>
#include <unistd.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/local_file.h"
#include "apps/godwit/output.h"
#include "apps/godwit/text_input.h"

namespace godwit::cli {
namespace {

using proto::AdminRequest;

struct UserAddArguments {
  std::string name;
  std::string sid;
  std::optional<std::uint32_t> uid;
  bool is_administrator = false;
};

// A password is never an argument, which other users could see in the process list.
Result<std::string, Error> ReadNewPassword() {
  if (!isatty(STDIN_FILENO)) return ReadPasswordLine();
  std::string password = PromptForPassword("New password: ");
  if (password == PromptForPassword("Repeat the password: ")) return password;
  return FailUsage("the passwords differ");
}

CommandTask SendWithPassword(Context& context, proto::UserSetRequest user) {
  auto password = ReadNewPassword();
  if (!password) co_return Fail(password.error());
  user.set_password(std::move(*password));
  AdminRequest request;
  *request.mutable_user_set() = std::move(user);
  co_return co_await SendChange(context, std::move(request));
}

CommandTask AddUser(Context& context, const UserAddArguments& arguments) {
  proto::UserSetRequest user;
  user.set_name(arguments.name);
  user.set_create(true);
  user.set_sid(arguments.sid);
  user.set_is_administrator(arguments.is_administrator);
  if (arguments.uid) user.set_uid(*arguments.uid);
  return SendWithPassword(context, std::move(user));
}

CommandTask ChangePassword(Context& context, const std::string& name) {
  proto::UserSetRequest user;
  user.set_name(name);
  return SendWithPassword(context, std::move(user));
}

template <bool IsAdministrator>
CommandTask SetAdministratorFlag(Context& context, const std::string& name) {
  AdminRequest request;
  request.mutable_user_set()->set_name(name);
  request.mutable_user_set()->set_is_administrator(IsAdministrator);
  return SendChange(context, std::move(request));
}

template <bool IsDisabled>
CommandTask SetDisabledFlag(Context& context, const std::string& name) {
  AdminRequest request;
  request.mutable_user_set()->set_name(name);
  request.mutable_user_set()->set_is_disabled(IsDisabled);
  return SendChange(context, std::move(request));
}

CommandTask ResealPasswords(Context& context) {
  AdminRequest first_request;
  first_request.mutable_reseal();
  const auto result = co_await FetchAllPages(
      context, first_request, [](AdminRequest& request, const proto::AdminResponse& response) {
        request.mutable_reseal()->set_start_after(response.reseal().last_user());
        return !response.reseal().last_user().empty();
      });
  if (!result) co_return Fail(result.error());
  for (const std::string& user : result->reseal().unreadable_users()) {
    PrintDiagnostic("No secret of this node decrypts the password of user={:?}; set it again.\n",
                    user);
    context.exit_code = kIncompleteExitCode;
  }
  if (result->reseal().has_unreadable_keytab()) {
    PrintDiagnostic("No secret of this node decrypts the domain's keys; join it again.\n");
    context.exit_code = kIncompleteExitCode;
  }
  co_return {};
}

CommandTask RemoveUser(Context& context, const std::string& name) {
  AdminRequest request;
  request.mutable_user_remove()->set_name(name);
  return SendChange(context, std::move(request));
}

CommandTask ListUsers(Context& context) {
  const auto listing = co_await FetchUsers(context);
  if (!listing) co_return Fail(listing.error());
  boost::json::array users;
  Table table = {{"NAME", "SID", "UID", "ADMINISTRATOR", "DISABLED", "GROUPS"}};
  for (const auto& user : listing->user_list().users()) {
    users.push_back({{"name", user.name()},
                     {"sid", user.sid()},
                     {"uid", user.uid()},
                     {"is_administrator", user.is_administrator()},
                     {"is_disabled", user.is_disabled()},
                     {"groups", boost::json::array(user.groups().begin(), user.groups().end())}});
    table.push_back({user.name(), user.sid(), fmt::to_string(user.uid()),
                     user.is_administrator() ? "yes" : "no", user.is_disabled() ? "yes" : "no",
                     fmt::to_string(fmt::join(user.groups(), ","))});
  }
  context.is_json ? PrintJson(users) : PrintTable(std::move(table));
  co_return {};
}

void SetUserAction(Command command, CommandTask (*run)(Context&, const std::string&)) {
  command.AddRequired("NAME", command.SetAction(run), "The user");
}

}  // namespace

void AddUserCommands(Command root) {
  Command user = root.AddCommand("user", "Administer users");

  Command add =
      user.AddCommand("add", "Add a user; reads the password from standard input",
                      "godwit user add alice\ngodwit user add bob --uid 1001 < password.txt");
  UserAddArguments& arguments = add.SetAction(AddUser);
  add.AddRequired("NAME", arguments.name, "Letter case is kept, and ignored in comparisons");
  add.AddFlag("--admin", arguments.is_administrator, "Make the user an administrator");
  add.AddOption("--sid SID", arguments.sid, "The security identifier (default: generated)");
  add.AddOption("--uid UID", arguments.uid, "The owner of the user's files (default: allocated)");

  user.AddCommand("list", "List the users", "godwit user list --json").SetAction(ListUsers);
  SetUserAction(user.AddCommand("password", "Change a password; reads it from standard input",
                                "godwit user password alice"),
                ChangePassword);
  SetUserAction(
      user.AddCommand("promote", "Make a user an administrator", "godwit user promote alice"),
      SetAdministratorFlag<true>);
  SetUserAction(user.AddCommand("demote", "Make an administrator an ordinary user",
                                "godwit user demote alice"),
                SetAdministratorFlag<false>);
  SetUserAction(user.AddCommand("disable", "End a user's sessions and refuse its logons",
                                "godwit user disable alice"),
                SetDisabledFlag<true>);
  SetUserAction(
      user.AddCommand("enable", "Let a disabled user log on again", "godwit user enable alice"),
      SetDisabledFlag<false>);
  user.AddCommand("reseal", "Encrypt all passwords with the first line of cluster.secret_file",
                  "godwit user reseal")
      .SetAction(ResealPasswords);
  AddUserImportCommand(user);
  SetUserAction(user.AddCommand(
                    "remove", "Remove a user and end its sessions; its files and ID mapping remain",
                    "godwit user remove alice"),
                RemoveUser);
}

}  // namespace godwit::cli
