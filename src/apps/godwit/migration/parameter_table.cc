#include "apps/godwit/migration/parameter_table.h"

#include <algorithm>
#include <filesystem>
#include <utility>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace godwit::cli::migration {
namespace {

// Keys, separated by spaces.
using KeyList = std::string_view;

bool HasKey(KeyList keys, std::string_view key) {
  return std::ranges::count(SplitList(keys), key) > 0;
}

// A module is a name or a path, and can have an instance's name after a colon.
std::string GetModuleName(const std::string& module) {
  return std::filesystem::path(module.substr(0, module.find(':'))).stem();
}

bool IsRestrictingModule(const std::string& module) {
  return HasKey("worm readonly acl_tdb xattr_tdb nfs4acl_xattr", GetModuleName(module));
}

bool IsProtectingModule(const std::string& module) {
  return HasKey(
      "recycle shadow_copy shadow_copy2 snapper ceph_snapshots audit extd_audit full_audit "
      "virusfilter default_quota",
      GetModuleName(module));
}

constexpr std::pair<KeyList, std::string_view> kSynonyms[] = {
    {"writeable writable writeok", "readonly"},  // With the opposite value.
    {"public", "guestok"},
    {"onlyguest", "guestonly"},
    {"directory", "path"},
    {"printok", "printable"},
    {"group", "forcegroup"},
    {"allowhosts", "hostsallow"},
    {"denyhosts", "hostsdeny"},
    {"smbencrypt", "serversmbencrypt"},
    {"root rootdir", "rootdirectory"},
    {"vfsobject", "vfsobjects"}};

constexpr std::pair<KeyList, std::string_view> kExplanations[] = {
    {"clustering ctdbdsocket ctdbtimeout clusteraddresses fileid:algorithm",
     "not needed: Godwit is always clustered"},
    {"loglevel logfile logging maxlogsize syslog debuglevel",
     "the log goes to standard error; see log_level"},
    {"security realm serverrole kerberosmethod passwordserver dedicatedkeytabfile",
     "join the domain with the godwit command, or use its local users"},
    {"passdbbackend smbpasswdfile", "import the users with `godwit user import`"},
    {"interfaces bindinterfacesonly", "each node listens on its client and public addresses"},
    {"smbports", "see smb.port"},
    {"servermultichannelsupport", "see smb.multichannel, which is off by default"},
    {"msdfsproxy", "a share cannot be a link; add a link inside one with `godwit dfs add`"},
    {"getquotacommand setquotacommand dfreecommand maxdisksize", "see `godwit quota set`"},
    {"ntlmauth", "NTLMv2 is always accepted for local users, and NTLMv1 never"},
    {"obeypamrestrictions", "PAM is not consulted; limit the users with each share's lists"},
    {"inheritowner", "a new file belongs to its creator, who can change its permissions"},
    {"serversigning", "see smb.signing, which is required by default"},
    {"serversmbencrypt", "smb.encryption applies to all shares"},
    {"maptoguest guestaccount guestonly onlyguest",
     "only an anonymous logon is a guest, with UID 65534"},
    {"forceuser", "each user accesses files as itself"},
    {"adminusers", "a role applies to all shares; see `godwit group grant`"},
    {"hidefiles hideunwriteablefiles hidespecialfiles hidenewfilestimeout",
     "a share can hide only what a user cannot read; see --access-based-enumeration"},
    {"hostsallow hostsdeny", "limit the hosts with a firewall"},
    {"invalidusers", "a share has no list of exclusions; deny those users in its ACL"},
    {"vetofiles",
     "--block-names only refuses new files; deny access to existing ones in their ACLs"},
    {"dontdescend", "Godwit serves all names; deny access in their ACLs"},
    {"createmask createmode directorymask directorymode forcecreatemode forcedirectorymode "
     "inheritpermissions inheritacls",
     "new files inherit their directory's ACL, or else its permission bits"},
    {"storedosattributes easupport ntaclsupport mapaclinherit",
     "not needed: ACLs and attributes are always stored, in Samba's formats"},
    {"locking strictlocking posixlocking blockinglocks kernelsharemodes",
     "not needed: locks and share modes always apply, on all nodes"},
    {"browseable browsable accessbasedshareenum", "each user sees the shares that it may read"},
    {"loadprinters printing printcapname disablespoolss", "Godwit serves no printers"},
    {"include configfile configbackend registryshares",
     "this command reads neither the registry nor a file whose name has a variable; pass it the "
     "output of `testparm -s`, with --ignore include"}};

constexpr std::pair<KeyList, std::string_view> kModuleExplanations[] = {
    {"recycle", "becomes --recycle-days 3650, in the directory #recycle"},
    {"acl_xattr streams_xattr", "is not needed, and what it has stored is read"},
    {"fileid", "is not needed"},
    {"audit extd_audit full_audit", "is replaced by `godwit audit`, which has fixed events"},
    {"shadow_copy shadow_copy2 snapper", "is replaced by smb.snapshot_directory"},
    {"ceph_snapshots", "is not needed, since CephFS's snapshots are previous versions"},
    {"default_quota", "is replaced by `godwit quota set`"}};

std::string ExplainModules(const std::string& modules) {
  std::string text = "Godwit has no modules";
  for (const std::string& module : SplitList(modules)) {
    const std::string name = GetModuleName(module);
    const auto* const entry = std::ranges::find_if(
        kModuleExplanations, [&](const auto& each) { return HasKey(each.first, name); });
    text +=
        fmt::format("; `{}` {}", name,
                    entry == std::end(kModuleExplanations) ? "has no replacement" : entry->second);
  }
  return text;
}

}  // namespace

std::string_view ResolveSynonym(std::string_view key) {
  for (const auto& [synonyms, usual_key] : kSynonyms) {
    if (HasKey(synonyms, key)) return usual_key;
  }
  return key;
}

bool HasModule(const std::string& modules, std::string_view name) {
  return std::ranges::count(SplitList(modules), name, GetModuleName) > 0;
}

bool IsShareParameter(std::string_view key) {
  return HasKey(
      "path readonly guestok validusers readlist writelist forcegroup available -valid printable "
      "hideunreadable msdfsroot continuousavailability",
      key);
}

bool CanRestrictAccess(std::string_view key) {
  return HasKey(
      "hostsallow hostsdeny invalidusers vetofiles dontdescend serversmbencrypt include vfsobjects "
      "preexecclose rootpreexecclose configfile configbackend rootdirectory usernamemap "
      "usernamemapscript msdfsproxy guestonly forceuser acl_xattr:security_acl_name",
      key);
}

bool AppliesToServer(std::string_view key) {
  return HasKey(
      "hostsallow hostsdeny serversmbencrypt include configfile configbackend rootdirectory "
      "usernamemap usernamemapscript",
      key);
}

bool RestrictsAccess(const Parameter& parameter) {
  const std::string_view key = ResolveSynonym(parameter.key);
  const std::string value = absl::AsciiStrToLower(parameter.value);
  if (value.empty() || !CanRestrictAccess(key)) return false;
  if (key == "invalidusers") return value != "root";  // No client acts as root.
  if (key == "serversmbencrypt") return HasKey("required mandatory force forced enforced", value);
  if (key == "vfsobjects") return std::ranges::any_of(SplitList(value), IsRestrictingModule);
  if (key == "configbackend") return value != "file";
  if (key == "rootdirectory") return value != "/";
  if (key == "acl_xattr:security_acl_name") return value != "security.ntacl";
  if (key.ends_with("preexecclose") || key == "guestonly") return !HasKey("no false off 0", value);
  return true;
}

bool ProtectsData(const Parameter& parameter) {
  if (parameter.IsHeader()) return false;
  if (RestrictsAccess(parameter)) return true;
  const std::string_view key = ResolveSynonym(parameter.key);
  const std::string value = absl::AsciiStrToLower(parameter.value);
  if (value.empty()) return false;
  if (key == "vfsobjects") return std::ranges::any_of(SplitList(value), IsProtectingModule);
  // The options of a module.
  if (HasKey("recycle shadow snapper full_audit virusfilter worm readonly",
             key.substr(0, key.find(':'))))
    return key.find(':') != std::string_view::npos;
  const bool is_off = HasKey("no false off 0", value);
  if (HasKey("followsymlinks oplocks level2oplocks smb2leases", key)) return is_off;
  if (HasKey("createmask createmode directorymask directorymode", key))
    return !value.ends_with("777");
  if (key == "ntlmauth") return value == "disabled";
  if (HasKey("serverminprotocol minprotocol", key)) return value.starts_with("smb3");
  return !is_off &&
         HasKey(
             "hideunreadable hidefiles hideunwriteablefiles hidespecialfiles hidenewfilestimeout "
             "vetooplockfiles syncalways strictallocate maxdisksize obeypamrestrictions "
             "inheritowner",
             key);
}

std::string ExplainOmission(const Parameter& parameter) {
  if (ResolveSynonym(parameter.key) == "vfsobjects") return ExplainModules(parameter.value);
  if (parameter.key.starts_with("recycle:")) return ExplainModules("recycle");
  for (const auto& [keys, explanation] : kExplanations) {
    if (HasKey(keys, ResolveSynonym(parameter.key))) return std::string(explanation);
  }
  if (parameter.key.starts_with("shadow:"))
    return "set smb.snapshot_directory; any name of a snapshot is accepted";
  if (parameter.key.starts_with("full_audit:")) return "see `godwit audit`, which has fixed events";
  return "Godwit has no such setting";
}

}  // namespace godwit::cli::migration
