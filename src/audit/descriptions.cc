#include "audit/descriptions.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <google/protobuf/text_format.h>

#include "base/ids.h"

namespace godwit::audit {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

// Keys, backups and transaction IDs have the type `bytes`.
void RemoveSecrets(Message& message) {
  const Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->type() == FieldDescriptor::TYPE_BYTES) {
      reflection.ClearField(&message, field);
    } else if (field->name() == "password") {
      reflection.SetString(&message, field, "***");
    } else if (field->message_type() != nullptr && !field->is_repeated()) {
      RemoveSecrets(*reflection.MutableMessage(&message, field));
    } else if (field->message_type() != nullptr) {
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        RemoveSecrets(*reflection.MutableRepeatedMessage(&message, field, index));
      }
    }
  }
  reflection.MutableUnknownFields(&message)->Clear();
}

}  // namespace

std::string DescribeUpdate(const access::DescriptorUpdate& update) {
  using access::DescriptorParts;
  const access::SecurityDescriptor& values = update.values;
  std::vector<std::string> parts;
  if (HasAny(update.parts, DescriptorParts::kOwner) && values.owner) {
    parts.push_back("owner:" + FormatSid(*values.owner));
  }
  if (HasAny(update.parts, DescriptorParts::kGroup) && values.group) {
    parts.push_back("group:" + FormatSid(*values.group));
  }
  if (HasAny(update.parts, DescriptorParts::kDacl)) {
    parts.emplace_back(values.HasControl(values.kDaclProtected) ? "protected" : "inherits");
    for (const access::Ace& entry : GetEffectiveDacl(values)) {
      parts.push_back(fmt::format("{}:{}:{:#x}:{:#x}", entry.IsDenying() ? "deny" : "allow",
                                  FormatSid(entry.sid), ToInteger(entry.access), entry.flags));
    }
  }
  if (HasAny(update.parts, DescriptorParts::kSacl)) {
    parts.push_back(
        fmt::format("sacl:{:#x}", ToInteger(update.parts) & ToInteger(DescriptorParts::kSacl)));
    for (const access::Ace& entry : values.sacl.value_or(access::Acl())) {
      if (!HasAny(update.parts, GetSaclPart(entry))) continue;
      parts.push_back(fmt::format("{}:{}:{:#x}:{:#x}",
                                  entry.type == access::AceType::kLabel ? "label" : "audit",
                                  FormatSid(entry.sid), ToInteger(entry.access), entry.flags));
    }
  }
  return fmt::to_string(fmt::join(parts, " "));
}

std::optional<Event> DescribeRequest(const proto::AdminRequest& request, Status status) {
  const FieldDescriptor* body =
      proto::AdminRequest::descriptor()->FindFieldByNumber(request.body_case());
  if (body == nullptr || body->options().GetExtension(proto::idempotency) == proto::READ_ONLY ||
      request.has_database_commit() ||
      (request.has_id_map_get() && !request.id_map_get().allocate())) {
    return std::nullopt;
  }
  // Of a transfer, only the first chunk of a backup and the last of a restore matter.
  if (request.database_backup().offset() != 0 ||
      (request.has_database_restore() && !request.database_restore().chunk().is_last())) {
    return std::nullopt;
  }
  Event event{.type = body->name(), .status = status};
  // Any user can send a request of 2 MiB, whose text would take long to build.
  if (status == Status::kAccessDenied) return event;
  // The commands show and take a session's ID in this form.
  if (const proto::ForceCloseRequest& close = request.force_close(); request.has_force_close()) {
    event.detail = fmt::format("session_id: {:016x}", close.session_id());
    if (close.has_handle_id()) event.detail += fmt::format(" handle_id: {}", close.handle_id());
    return event;
  }
  proto::AdminRequest copy = request;
  RemoveSecrets(copy);
  google::protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  printer.SetUseUtf8StringEscaping(true);
  printer.PrintToString(proto::AdminRequest::GetReflection()->GetMessage(copy, body),
                        &event.detail);
  absl::StripTrailingAsciiWhitespace(&event.detail);
  return event;
}

bool IsEventType(const std::string& type) {
  const FieldDescriptor* body = proto::AdminRequest::descriptor()->FindFieldByName(type);
  return body != nullptr ? body->options().GetExtension(proto::idempotency) != proto::READ_ONLY
                         : std::ranges::count(kFixedTypes, type) > 0;
}

}  // namespace godwit::audit
