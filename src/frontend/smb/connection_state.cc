#include "frontend/smb/connection_state.h"

namespace godwit::frontend::smb {
namespace {

namespace wire = proto::smb;

using sessions::HandleId;
using sessions::TreeId;

void ExportOpen(const OpenState& open, wire::Open& state) {
  // A new field does not compile until it is named here. The mutex, the watch and the copies
  // belong to this node's requests.
  const auto& [position, next_attribute_index, channel_sequence, lock_sequences, partial_write,
               enumeration, enumeration_mutex, watch_options, watch, may_have_missed_changes,
               copy_order] = open;
  state.set_position(position);
  state.set_next_attribute_index(next_attribute_index);
  state.set_channel_sequence(channel_sequence.GetValue());
  if (partial_write) {
    state.mutable_partial_write()->set_offset(partial_write->range.offset);
    state.mutable_partial_write()->set_length(partial_write->range.length);
    state.mutable_partial_write()->set_last_bytes(partial_write->last_bytes);
  }
  if (enumeration) {
    state.mutable_enumeration()->set_pattern(enumeration->pattern);
    state.mutable_enumeration()->set_cursor(enumeration->cursor);
    state.mutable_enumeration()->set_phase(ToInteger(enumeration->phase));
  }
  // A request in progress begins again.
  if (lock_sequences) {
    for (const auto& [index, entry] : lock_sequences->GetEntries()) {
      if (entry.state == LockSequences::State::kSucceeded)
        (*state.mutable_lock_sequences())[index] = entry.number;
    }
  }
  if (watch_options) {
    state.mutable_watch()->set_filter(ToInteger(watch_options->filter));
    state.mutable_watch()->set_is_recursive(watch_options->is_recursive);
  }
  state.set_may_have_missed_changes(may_have_missed_changes);
}

void ImportOpen(const wire::Open& state, OpenState& open) {
  open.position = state.position();
  open.may_have_missed_changes = state.may_have_missed_changes();
  open.next_attribute_index = state.next_attribute_index();
  open.channel_sequence.SetValue(static_cast<std::uint16_t>(state.channel_sequence()));
  if (state.has_partial_write()) {
    const wire::Open::PartialWrite& write = state.partial_write();
    open.partial_write = std::make_unique<PartialWrite>(
        PartialWrite{{write.offset(), write.length()}, write.last_bytes()});
  }
  if (state.has_enumeration()) {
    const wire::Open::Enumeration& enumeration = state.enumeration();
    open.enumeration = std::make_unique<Enumeration>(
        Enumeration{enumeration.pattern(), enumeration.cursor(),
                    static_cast<Enumeration::Phase>(enumeration.phase())});
  }
  if (!state.lock_sequences().empty()) open.lock_sequences = std::make_shared<LockSequences>();
  for (const auto& [index, number] : state.lock_sequences()) {
    open.lock_sequences->BeginRequest({index, number});
    open.lock_sequences->EndRequest({index, number}, /*has_succeeded=*/true);
  }
  if (state.has_watch()) {
    open.watch_options = {static_cast<notification::Filter>(state.watch().filter()),
                          state.watch().is_recursive()};
  }
}

void ExportPipe(const OpenPipe& open, wire::Pipe& state) {
  state.set_tree_id(ToInteger(open.tree_id));
  open.pipe.ExportState(state);
}

void EncodeKeyMaterial(const KeyMaterial& material, wire::Session::KeyMaterial& state) {
  state.set_session_key(material.session_key);
  state.set_preauth_hash(material.preauth_hash.GetValue());
  state.set_can_encrypt(material.can_encrypt);
}

void ExportSession(const SmbSession& session, const ClientConnection& connection,
                   wire::Session& state) {
  state.set_id(session.id);
  session.negotiation.ExportState(*state.mutable_negotiation());
  const ChannelSet::Channel& channel = session.channels.GetChannel(connection);
  state.set_channel_index(channel.index);
  if (channel.signing_material)
    EncodeKeyMaterial(*channel.signing_material, *state.mutable_signing_material());
  if (session.core)
    state.set_phase(session.IsEstablished() ? wire::Session::ESTABLISHED : wire::Session::ENDED);
  if (session.authenticator) session.authenticator->ExportState(*state.mutable_authenticator());
  state.set_preauth_hash(session.preauth_hash.GetValue());
  if (session.key_material) EncodeKeyMaterial(*session.key_material, *state.mutable_key_material());
  state.set_has_predecessor(session.has_predecessor);
  state.set_requires_signing(session.requires_signing);
  state.set_requires_encryption(session.requires_encryption);
  if (!session.IsEstablished()) return;
  state.set_channel_count(static_cast<std::uint32_t>(session.channels.GetCount()));
  if (&channel != &session.channels.GetOldest()) return;
  state.set_is_oldest_channel(true);
  state.set_last_channel_index(session.channels.GetLastIndex());
  state.set_last_tree_id(session.last_tree_id);
  for (const auto& [id, kind] : session.trees)
    (*state.mutable_trees())[ToInteger(id)] = ToInteger(kind);
  for (const auto& [id, entry] : session.core->GetHandles().GetEntries()) {
    if (!entry.extension) continue;
    wire::Open& open = *state.add_opens();
    open.set_handle_id(ToInteger(id));
    ExportOpen(static_cast<const OpenState&>(*entry.extension), open);
  }
  for (const auto& [id, open] : session.pipes) {
    wire::Pipe& pipe = *state.add_pipes();
    pipe.set_handle_id(ToInteger(id));
    ExportPipe(open, pipe);
  }
}

KeyMaterial DecodeKeyMaterial(const wire::Session::KeyMaterial& state) {
  return {state.session_key(), PreauthHash(state.preauth_hash()), state.can_encrypt()};
}

std::optional<KeyMaterial> DecodeSigningMaterial(const wire::Session& state) {
  if (!state.has_signing_material()) return std::nullopt;
  return DecodeKeyMaterial(state.signing_material());
}

std::unique_ptr<Authenticator> ImportAuthenticator(const wire::Authenticator& state,
                                                   const ClientConnection& connection) {
  std::unique_ptr<Authenticator> authenticator = connection.CreateAuthenticator();
  authenticator->ImportState(state);
  return authenticator;
}

// The result has no channel, unless another connection has imported it.
SmbSessionPointer FindOrCreateSession(const wire::Session& state,
                                      const ClientConnection& connection) {
  sessions::SessionManager& manager = connection.GetServer().sessions;
  const SessionId id{state.id()};
  const sessions::SessionPointer core =
      state.phase() == wire::Session::ESTABLISHED ? manager.FindSession(id) : nullptr;
  if (SmbSession* session = core ? ChannelSet::FindSession(core->GetAttachment().link) : nullptr)
    return session;
  SmbSessionPointer session(new SmbSession(Negotiation(state.negotiation())));
  session->id = state.id();
  if (state.has_authenticator())
    session->authenticator = ImportAuthenticator(state.authenticator(), connection);
  session->preauth_hash = PreauthHash(state.preauth_hash());
  if (state.has_key_material()) session->key_material = DecodeKeyMaterial(state.key_material());
  session->has_predecessor = state.has_predecessor();
  session->requires_signing = state.requires_signing();
  session->requires_encryption = state.requires_encryption();
  if (state.phase() != wire::Session::AUTHENTICATING)
    session->core = core ? core : manager.CreateEndedSession(id);
  return session;
}

SmbSessionPointer ImportSession(const wire::Session& state, ClientConnection& connection) {
  sessions::SessionManager& manager = connection.GetServer().sessions;
  SmbSessionPointer session = FindOrCreateSession(state, connection);
  session->channels.Add({&connection, static_cast<std::uint16_t>(state.channel_index()),
                         DecodeSigningMaterial(state)});
  if (!session->IsEstablished()) return session;
  if (!session->IsAttached())
    manager.AttachSession(*session->core, session->channels.MakeAttachment());
  if (!state.is_oldest_channel()) return session;
  session->channels.SetLastIndex(static_cast<std::uint16_t>(state.last_channel_index()));
  session->last_tree_id = state.last_tree_id();
  for (const auto& [tree_id, kind] : state.trees())
    session->trees.emplace(TreeId{tree_id}, static_cast<TreeKind>(kind));
  for (const wire::Open& open : state.opens()) {
    ImportOpen(open,
               *session->core->GetHandles().FindExtension<OpenState>(HandleId{open.handle_id()}));
  }
  for (const wire::Pipe& pipe : state.pipes()) {
    session->pipes
        .try_emplace(HandleId{pipe.handle_id()}, TreeId{pipe.tree_id()},
                     static_cast<rpc::Service>(pipe.service()), manager.GetBudget(),
                     session->core->GetUser())
        .first->second.pipe.ImportState(pipe);
  }
  return session;
}

void ExportReconnectionState(const ReconnectionState& reconnection, wire::Connection& state) {
  state.set_has_predecessor(reconnection.has_predecessor);
  for (const auto& [id, replacement] : reconnection.replacements) {
    wire::Replacement& message = *state.add_replacements();
    message.set_lost_handle_id(ToInteger(id));
    message.set_process_id(replacement.key.process_id);
    message.set_tree_id(ToInteger(replacement.key.tree_id));
    message.set_path(replacement.key.path);
    if (const auto& key = replacement.key.lease_key)
      message.set_lease_key(std::string(GetBytes(*key)));
    message.set_grant_id(replacement.tags.grant_id);
    message.set_identity_tag(replacement.tags.identity_tag);
    message.set_can_write(replacement.tags.can_write);
  }
}

void ImportReconnectionState(const wire::Connection& state, ReconnectionState& reconnection) {
  reconnection.has_predecessor = state.has_predecessor();
  for (const wire::Replacement& message : state.replacements()) {
    reconnection.replacements[HandleId{message.lost_handle_id()}] = {
        {message.process_id(), TreeId{message.tree_id()}, message.path(),
         ReadStructure<records::LeaseKey>(message.lease_key()), message.can_write()},
        {message.grant_id(), message.identity_tag(), message.can_write()}};
  }
}

}  // namespace

wire::Connection ConnectionState::Export(ClientConnection& connection) {
  wire::Connection state;
  connection.frame_gate_.ExportStartedFrames(state);
  state.set_move_count(connection.move_count_ + 1);
  connection.negotiation_.ExportState(*state.mutable_negotiation());
  state.set_has_authenticated(connection.has_authenticated_);
  state.set_async_id_mask(connection.async_id_mask_);
  const CreditWindow& credits = connection.credit_window_;
  state.set_first_unused_message_id(credits.GetFirstUnusedId());
  state.set_end_message_id(credits.GetEndId());
  for (const std::uint64_t id : credits.ListUsedIds()) state.add_used_message_ids(id);
  for (const auto& [id, session] : connection.sessions_)
    ExportSession(*session, connection, *state.add_sessions());
  for (const auto& [id, binding] : connection.bindings_) {
    wire::Binding& message = *state.add_bindings();
    message.set_session_id(id);
    binding.authenticator->ExportState(*message.mutable_authenticator());
    message.set_preauth_hash(binding.preauth_hash.GetValue());
  }
  ExportReconnectionState(*connection.reconnection_state_, state);
  return state;
}

std::unique_ptr<FrameCodec> ConnectionState::CreateCodec(const wire::Connection& state) {
  auto codec = std::make_unique<FrameCodec>();
  const Negotiation negotiation(state.negotiation());
  for (const wire::Session& session : state.sessions()) {
    if (!session.has_key_material()) continue;
    codec->AddKeys(
        session.id(),
        negotiation.DeriveSessionKeys(
            session.id(), DecodeKeyMaterial(session.key_material()), DecodeSigningMaterial(session),
            {state.move_count(), static_cast<std::uint16_t>(session.channel_index())}));
  }
  return codec;
}

void ConnectionState::Import(const wire::Connection& state, ClientConnection& connection) {
  connection.move_count_ = state.move_count();
  connection.negotiation_ = Negotiation(state.negotiation());
  connection.async_id_mask_ = state.async_id_mask();
  connection.credit_window_ = CreditWindow(state.first_unused_message_id(), state.end_message_id());
  for (const std::uint64_t id : state.used_message_ids())
    connection.credit_window_.ConsumeIds(id, 1);
  connection.has_authenticated_ = state.has_authenticated();
  if (!state.has_authenticated()) connection.LimitUnauthenticatedFrames();
  for (const wire::Session& message : state.sessions()) {
    const SmbSessionPointer session = ImportSession(message, connection);
    if (message.is_oldest_channel() || !session->reconnection_state)
      session->reconnection_state = connection.reconnection_state_;
    connection.sessions_.emplace(session->id, session);
    if (state.has_authenticated() && session->IsEstablished())
      connection.MarkAuthenticated(session->core->GetUser());
  }
  for (const wire::Binding& message : state.bindings()) {
    connection.bindings_[message.session_id()] = {
        ImportAuthenticator(message.authenticator(), connection),
        PreauthHash(message.preauth_hash())};
  }
  ImportReconnectionState(state, *connection.reconnection_state_);
  connection.frame_gate_.ImportFrames(state);
}

}  // namespace godwit::frontend::smb
