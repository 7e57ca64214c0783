#pragma once

#include "apps/godwit/command.h"

// One function per command group. AddFileCommands is in file_commands.cc, and so on.
namespace godwit::cli {

void AddNodeCommands(Command root);
void AddClusterCommands(Command root);

}  // namespace godwit::cli
