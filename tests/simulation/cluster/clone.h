#pragma once

#include "membership/membership.h"
#include "simulation/process.h"

namespace godwit::simulation {

// A copy of a node's host that has the storage but no network. It cannot be admitted, so it runs
// only the part of a daemon that precedes the admission.
class Clone final : membership::Host, DatagramTransport {
 public:
  // `host` is the ID under which it calls the storage, and is no node's.
  Clone(Simulation& simulation, NodeId host, NodeId original, membership::ProcessIdentity identity,
        const membership::Options& options);
  ~Clone() override { PowerOff(); }

  Member GetMember() const { return {original_, process_.GetMember().incarnation}; }
  bool IsRunning() const { return process_.IsRunning(); }
  void PowerOff() { process_.Crash(); }

 private:
  membership::ProcessIdentity GetIdentity() const override { return identity_; }
  void ArmKillTimer(Time /*deadline*/) override {}
  membership::ThreadActivity GetRecordThreadActivity() const override { return {}; }
  bool IsLinkUp() const override { return true; }
  void IdentifyMounts(MountCompletion completion) override;
  Duration GetFenceAgentTimeout() const override { return 2s; }
  void RunFenceAgent(membership::AgentAction action, Member target,
                     const membership::MountNames& mounts, Duration timeout,
                     FenceCompletion completion) override;
  void StopServing(Callback completion) override { PostCallback(std::move(completion)); }
  void RestartProcess() override { PowerOff(); }
  void ExitProcess(const std::string& /*reason*/) override { PowerOff(); }

  void SetReceiver(PeerReceiver /*receiver*/) override {}
  void Send(NodeId /*recipient*/, std::string_view /*payload*/) override {}

  void PostCallback(Callback callback) { process_.GetEventLoop().Post(std::move(callback)); }

  NodeId original_;
  membership::ProcessIdentity identity_;
  Process process_;
  membership::Membership membership_;
};

}  // namespace godwit::simulation
