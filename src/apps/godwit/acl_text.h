#pragma once

// The text form of an ACL entry: TYPE:PRINCIPAL:RIGHTS[:FLAGS].

#include <cstdint>
#include <string>

#include "apps/godwit/errors.h"
#include "godwit/proto/client.pb.h"

namespace godwit::cli {

std::string DescribeAclEntrySyntax();

// Ignores letter case. Without FLAGS, files and directories inherit the entry.
Result<proto::AclEntry, Error> ParseAclEntry(const std::string& text);

std::string FormatEntryType(const proto::AclEntry& entry);
std::string FormatRights(std::uint32_t access);
std::string FormatFlags(std::uint32_t flags);

}  // namespace godwit::cli
