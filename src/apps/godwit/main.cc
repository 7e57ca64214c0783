#include "apps/godwit/commands.h"
#include "platform/runtime/allocator.h"

namespace godwit::cli {
namespace {

void AddCommands(Command root) {
  AddFileCommands(root);
  AddTransferCommands(root);
  AddAclCommands(root);
  AddLockCommands(root);
  AddNodeCommands(root);
  AddSessionCommands(root);
  AddAuditCommand(root);
  AddDiagnosticCommands(root);
  AddTopCommand(root);
  AddDoctorCommands(root);
  AddConfigurationCommands(root);
  AddCertificateCommands(root);
  AddClusterCommands(root);
  AddUserCommands(root);
  AddLimitCommands(root);
  AddGroupCommands(root);
  AddDomainCommands(root);
  AddIdMapCommands(root);
  AddShareCommands(root);
  AddDfsCommands(root);
  AddQuotaCommands(root);
  AddMigrationCommands(root);
  AddDatabaseCommands(root);
}

}  // namespace
}  // namespace godwit::cli

int main(int argc, char** argv) {
  godwit::platform::ConfigureAllocator();
  return godwit::cli::Command::RunProgram(argc, argv, godwit::cli::AddCommands);
}
