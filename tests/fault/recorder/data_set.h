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
    return directory;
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
