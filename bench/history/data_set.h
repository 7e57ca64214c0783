#pragma once

#include <cstdint>
#include <string>

#include "bench/history/operation.h"

namespace godwit::bench {

enum class PathType : std::uint8_t {
  kAbsent,
  kFile,       // The set-up creates it, with its parent directories.
  kDirectory,  // An ancestor of a kFile path.
  kUnknown,    // It may exist, with any content and with handles of other programs.
};

// What is known about a path when a run starts.
struct PathState {
  PathType type = PathType::kAbsent;
  std::uint64_t size = 0;
  std::uint8_t fill_byte = 0;  // The value of every byte; a file of zeros is sparse.
  // The checker treats paths as independent. That is wrong for a path whose ancestor is renamed or
  // deleted during the run, so the answers about it are not checked.
  bool has_changing_ancestor = false;
  // A handle on the parent directory can be the cause of a refused rename, and vice versa.
  bool has_opened_parent = false;
};

// The paths that a run uses, relative to the share. Different IDs denote different paths.
class DataSet {
 public:
  virtual ~DataSet() = default;

  virtual PathId GetPathCount() const = 0;
  virtual std::string GetPath(PathId id) const = 0;
  virtual PathState GetInitialState(PathId id) const = 0;

  // For a data set that is worth reusing: a path that exists only while all files are in their
  // initial state. It must change with the data set's parameters.
  virtual std::string GetMarkerPath() const { return {}; }

  // True if a run never changes the files, so that the marker can remain throughout.
  virtual bool IsReadOnly() const { return false; }

  // False if an earlier run may have left one of the names in another letter case.
  virtual bool HasFixedLetterCase() const { return true; }
};

// Returns a nonzero byte, which differs for consecutive values of `index`.
constexpr std::uint8_t MakeFillByte(std::uint64_t index) {
  return static_cast<std::uint8_t>(index % 255 + 1);
}

}  // namespace godwit::bench
