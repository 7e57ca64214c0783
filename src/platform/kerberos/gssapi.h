#pragma once

// What the clients and the server share of the GSSAPI (RFC 2744).

#include <string>
#include <string_view>

#include <gssapi/gssapi.h>

#include "base/status.h"

namespace godwit::platform {

// Owns the value of an output parameter.
template <typename Handle, OM_uint32 (*Release)(OM_uint32*, Handle*)>
class GssHandle {
 public:
  GssHandle() = default;
  GssHandle(const GssHandle&) = delete;
  GssHandle& operator=(const GssHandle&) = delete;
  ~GssHandle() {
    OM_uint32 minor_status = 0;
    Release(&minor_status, &handle_);
  }

  const Handle& operator*() const { return handle_; }
  Handle* GetAddress() { return &handle_; }

 private:
  Handle handle_{};
};

struct GssBuffer : GssHandle<gss_buffer_desc, gss_release_buffer> {
  std::string_view GetBytes() const {
    return {static_cast<const char*>((**this).value), (**this).length};
  }
};

inline OM_uint32 DeleteGssContext(OM_uint32* minor_status, gss_ctx_id_t* context) {
  return gss_delete_sec_context(minor_status, context, nullptr);
}

using GssContext = GssHandle<gss_ctx_id_t, DeleteGssContext>;
using GssName = GssHandle<gss_name_t, gss_release_name>;

// For an input parameter, which the library does not modify.
inline gss_buffer_desc MakeGssBuffer(std::string_view bytes) {
  return {bytes.size(), const_cast<char*>(bytes.data())};
}

// SMB sends a token in the clear, and then signs with the ticket's key. The native protocol has no
// such proof, so it accepts only a token with these bindings, which a client sends only inside TLS.
inline gss_channel_bindings_struct GetNativeChannelBindings() {
  return {.application_data = MakeGssBuffer("godwit-native")};
}

std::string DescribeGssError(OM_uint32 status, OM_uint32 minor_status);

// Returns a token with which the user of the default credential cache logs on to the native
// protocol of cifs/`host`. Blocks while it asks a domain controller for a ticket that is not in the
// cache.
Result<std::string, std::string> CreateNativeLogonToken(const std::string& host);

}  // namespace godwit::platform
