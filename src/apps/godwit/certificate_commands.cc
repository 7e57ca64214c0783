#include <fmt/format.h>

#include "apps/godwit/cluster/certificate_store.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/node_actions.h"
#include "apps/godwit/output.h"

namespace godwit::cli {
namespace {

struct CertificateArguments {
  CertificateStore GetStore() const { return {{std::filesystem::absolute(directory)}}; }

  std::string directory;
  bool should_finish = false;
};

// Returns the nodes that are not removed.
Task<Result<std::vector<NodeId>, Error>> ListNodes(Context& context,
                                                   const CertificateStore& store) {
  const auto status = co_await FetchClusterStatus(context);
  if (!status) co_return Fail(status.error());
  std::vector<NodeId> ids;
  for (const auto& node : status->nodes()) {
    ids.push_back(static_cast<NodeId>(node.id()));
    if (exists(store.layout.GetNodeConfiguration(ids.back()))) continue;
    co_return FailUsage(fmt::format("--dir {:?} has no node {}; expected this cluster's directory",
                                    store.layout.root.string(), node.id()));
  }
  co_return ids;
}

// Reloads all members, and fails unless each then uses the files that `store` has for it.
CommandTask ActivateFiles(Context& context, const CertificateStore& store,
                          std::string_view next_command) {
  const auto response = co_await RunNodeAction(context, proto::NodeActionRequest::RELOAD);
  if (!response) co_return Fail(response.error());
  std::vector<std::uint32_t> outdated_ids;
  for (const auto& outcome : response->outcomes()) {
    if (store.ComputeFingerprint(static_cast<NodeId>(outcome.node_id())) !=
        outcome.tls_fingerprint()) {
      outdated_ids.push_back(outcome.node_id());
    }
  }
  if (outdated_ids.empty()) co_return {};
  co_return FailLocally(fmt::format(
      "nodes [{}] do not have their new files yet. Copy ca.pem, node.pem and node.key from "
      "{}/nodes/ID to /etc/godwit on each host, then run `godwit {}`",
      fmt::join(outdated_ids, ","), EscapeText(store.layout.root.string()), next_command));
}

CommandTask RenewCertificates(Context& context, const CertificateArguments& arguments) {
  const CertificateStore store = arguments.GetStore();
  const auto ids = co_await ListNodes(context, store);
  if (!ids) co_return Fail(ids.error());
  if (store.IsReplacingAuthority()) {
    co_return FailUsage("first complete `godwit certificate replace-authority --finish`");
  }
  if (auto renewed = store.RenewCertificates(*ids); !renewed) co_return renewed;
  co_return co_await ActivateFiles(context, store, "node reload");
}

// Each step starts only when all members use the previous one's files, so at all times every node
// trusts every other's certificate. A repeated command continues where the last one stopped.
CommandTask ReplaceAuthority(Context& context, const CertificateArguments& arguments) {
  const CertificateStore store = arguments.GetStore();
  const auto ids = co_await ListNodes(context, store);
  if (!ids) co_return Fail(ids.error());
  if (!arguments.should_finish) {
    CommandResult result = store.AddNextAuthority(*ids);
    if (result) result = co_await ActivateFiles(context, store, "certificate replace-authority");
    co_return result.map([&] {
      fmt::print(
          "All members trust both authorities. Give every native client the new {}/tls/ca.pem,\n"
          "then repeat this command with --finish.\n",
          EscapeText(arguments.directory));
    });
  }
  if (!store.IsReplacingAuthority()) co_return FailUsage("first run this command without --finish");
  constexpr std::string_view kCommand = "certificate replace-authority --finish";
  CommandResult result = co_await ActivateFiles(context, store, kCommand);
  if (result) result = store.SignWithNextAuthority(*ids);
  if (result) result = co_await ActivateFiles(context, store, kCommand);
  if (result) result = store.DropPreviousAuthority(*ids);
  if (result) result = co_await ActivateFiles(context, store, "node reload");
  co_return result.map([&] {
    fmt::print(
        "No member trusts the old authority. Give every native client {}/tls/ca.pem again.\n",
        EscapeText(arguments.directory));
  });
}

CertificateArguments& SetCertificateAction(Command command,
                                           CommandTask (*run)(Context&,
                                                              const CertificateArguments&)) {
  CertificateArguments& arguments = command.SetAction(run);
  command.AddRequired("--dir DIRECTORY", arguments.directory,
                      "The directory of `cluster create` or `cluster start`");
  return arguments;
}

}  // namespace

void AddCertificateCommands(Command root) {
  Command certificate = root.AddCommand("certificate", "Replace certificates, without a restart");
  SetCertificateAction(certificate.AddCommand("renew", "Give every node a new key and certificate",
                                              "godwit certificate renew --dir office"),
                       RenewCertificates);
  Command replace =
      certificate.AddCommand("replace-authority", "Replace the certificate authority, in two steps",
                             "godwit certificate replace-authority --dir office\n"
                             "godwit certificate replace-authority --dir office --finish");
  replace.AddFlag("--finish", SetCertificateAction(replace, ReplaceAuthority).should_finish,
                  "All clients trust the new authority: switch to it, and drop the old one");
}

}  // namespace godwit::cli
