#pragma once

#include <string>
#include <vector>

#include <fmt/format.h>

#include "fault/history/operation.h"

namespace godwit::fault {

// The names of the files and keys that the recorders of one run share.
struct DataSet {
  static constexpr std::uint32_t kHeldDirectoryCount = 64;

  std::string GetDirectory(Object object) const {
    if (object.type == ObjectType::kRenamedFile) {
      return fmt::format("{}/renamed-{}", directory, object.number);
    }
    if (object.type == ObjectType::kHeldFile) {
      return fmt::format("{}/held-{}", directory, object.number % kHeldDirectoryCount);
    }
    if (object.type == ObjectType::kTree)
      return fmt::format("{}/tree-{}", directory, object.number);
    return directory;
  }

  // Returns the path that the request `operation` contains, if it has one.
  std::string GetRequestPath(const Operation& operation) const {
    using enum OperationKind;
    if (operation.object.type != ObjectType::kTree) {
      return operation.kind == kList ? GetDirectory(operation.object)
                                     : GetPath(operation.object, operation.value);
    }
    const bool has_new_name = operation.kind == kRename || operation.kind == kLink;
    const TreeArguments& tree = operation.tree;
    return GetDirectory(operation.object) +
           FormatEntryPath(has_new_name ? tree.new_entry : tree.entry, tree.is_uppercase);
  }

  // `name` applies to a kRenamedFile only.
  std::string GetPath(Object object, Value name) const {
    switch (object.type) {
      case ObjectType::kCounterFile:
        return fmt::format("{}/counter-{}", directory, object.number);
      case ObjectType::kDocument:
        return fmt::format("{}/document-{}", directory, object.number);
      case ObjectType::kReplacedFile:
        return fmt::format("{}/replaced-{}", directory, object.number);
      case ObjectType::kTemporaryFile:
        return fmt::format("{}/temporary-{}", directory, object.number);
      case ObjectType::kTreeGuard:
        return fmt::format("{}/guard-{}", directory, object.number);
      case ObjectType::kLargeFile:
        return fmt::format("{}/large", directory);
      case ObjectType::kDatabaseKey:
        return fmt::format("{}/{}/", directory, object.number);
      case ObjectType::kRenamedFile:
        return fmt::format("{}/{}", GetDirectory(object), name.count);
      default:
        return fmt::format("{}/{}", GetDirectory(object), object.number);
    }
  }

  std::string directory = "fault-test";  // In the share.
  std::uint32_t object_count = 4;        // Of each type but kHeldFile.
};

}  // namespace godwit::fault
