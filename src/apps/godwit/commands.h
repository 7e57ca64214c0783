#pragma once

#include "apps/godwit/command.h"

// One function per command group. AddFileCommands is in file_commands.cc, and so on.
namespace godwit::cli {

void AddFileCommands(Command root);
void AddTransferCommands(Command root);
void AddAclCommands(Command root);
void AddAclStorageCommands(Command acl);
void AddAuditCommand(Command root);
void AddLockCommands(Command root);
void AddNodeCommands(Command root);
void AddMaintenanceCommands(Command node);
void AddReloadCommands(Command node);
void AddConfigurationCommands(Command root);
void AddCertificateCommands(Command root);
void AddClusterCommands(Command root);
void AddUpgradeCommand(Command cluster);
void AddUserCommands(Command root);
void AddLimitCommands(Command root);
void AddUserImportCommand(Command user);
void AddGroupCommands(Command root);
void AddDomainCommands(Command root);
void AddIdMapCommands(Command root);
void AddIdMapImportCommand(Command id_map);
void AddShareCommands(Command root);
void AddDfsCommands(Command root);
void AddQuotaCommands(Command root);
void AddMigrationCommands(Command root);
void AddDatabaseCommands(Command root);
void AddBackupCommands(Command database);
void AddSessionCommands(Command root);
void AddDiagnosticCommands(Command root);
void AddTopCommand(Command root);
void AddDoctorCommands(Command root);

}  // namespace godwit::cli
