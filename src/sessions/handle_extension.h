#pragma once

namespace godwit::sessions {

// What a front end adds to a handle. It is destroyed when the handle is closed.
struct HandleExtension {
  virtual ~HandleExtension() = default;
};

}  // namespace godwit::sessions
