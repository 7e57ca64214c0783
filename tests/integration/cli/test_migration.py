"""`godwit migrate`, which reads Samba's configuration."""

import json
import os
import re
import subprocess
from pathlib import Path

import pytest

from local_cluster import run_program
from name_helpers import get_status, read_file, write_file
from smb.samba_programs import run_smbclient

SAMPLE = (Path(__file__).parents[1] / "samples/smb.conf").read_text()
IGNORE_SHARESEC = "--ignore=sharesec"  # Only root can read the database of this host's Samba.
DOMAIN_SID = "S-1-5-21-7-8-9"


def run_plan(text, *arguments, path="-", **options):
    return run_program("godwit", "migrate", "plan", path, IGNORE_SHARESEC, *arguments, input=text,
                       **options)


def run_apply(cluster, *arguments, **options):
    # Only its owner may pass pytest's directory.
    return cluster.run_cli("migrate", "apply", "-", IGNORE_SHARESEC, "--ignore=parents", *arguments,
                           **options)


def parse_shares(output):
    """Returns the first table's rows as {share: {column: cell}}."""
    header, *rows = output.split("\n\n")[0].splitlines()
    starts = [match.start() for match in re.finditer(r"\S+", header)]
    cells = [[row[start:end].strip() for start, end in zip(starts, [*starts[1:], None])]
             for row in rows]
    return {row[0]: dict(zip(header.split()[1:], row[1:])) for row in cells}


@pytest.mark.parametrize("lines, write_list, read_list, guests", [
    ("", "", "*", "no"),
    ("read only = no", "*", "", "no"),
    ("Write OK = TRUE|public = on", "*", "", "write"),
    ("writeable = yes|read only = yes|guest ok = 1", "", "*", "yes"),
    ("write list = a, +g", "a,g", "*", "no"),
    ("valid users = a b|write list = B|guest ok = yes", "b", "a", "no"),
    ("valid users = %S|read only = no", "s", "", "no"),
    ("valid users = a;b|read list = b|read only = no", "a", "b", "no"),
    ("valid users = a b|read list = b|write list = b|read only = no", "a,b", "", "no"),
    # A member of both lists could otherwise write, or connect, although Samba refuses that.
    ("valid users = @g|read list = a|read only = no", "", "g", "no"),
    ("valid users = a|read list = @g|read only = no", "", "a", "no"),
    ("read list = &netgroup|read only = no|guest ok = yes", "", "*", "yes"),
    ("valid users = @g|write list = a", "", "g", "no"),
    ("valid users = @g|write list = g", "", "g", "no"),
    ("valid users = %U *|read only = no", "", "", "no"),
])
def test_lists_never_allow_more_than_in_samba(lines, write_list, read_list, guests):
    output = run_plan("[s]\npath = /s\n" + lines.replace("|", "\n")).stdout
    share = parse_shares(output)["s"]
    assert (share["WRITE"], share["READ"], share["GUESTS"]) == (write_list, read_list, guests)


def test_defaults_copies_includes_and_repeated_sections_apply_in_order(tmp_path):
    (tmp_path / "users.conf").write_text('valid users = "@CORP+Domain Users"\n')
    (tmp_path / "smb.conf").write_text("""
        winbind separator = +
        [early]
        path = /early
        [GLOBAL]
        read only = no
        [late]
        include = users.conf
        [copied]
        copy = LATE
        path = "/copied"
        [Late]
        path = /late""")
    shares = parse_shares(run_plan("", path=tmp_path / "smb.conf").stdout)
    assert {name: (share["PATH"], share["WRITE"]) for name, share in shares.items()} == {
        "early": ("/early", ""),
        "late": ("/late", r"CORP\Domain Users"),
        "copied": ("/copied", r"CORP\Domain Users")}


@pytest.mark.parametrize("line", [
    "allow hosts = 10.", "invalid users = root bob", "veto files = /*.key/",
    "smb encrypt = required", "include = registry", "include = %m.conf", "vfs objects = acl worm",
    r"msdfs proxy = \other\share"])
def test_share_with_another_restriction_needs_consent(line):
    text = f"[global]\n{line}\n[s]\npath = /s"
    assert parse_shares(run_plan(text).stdout) == {}
    assert "s" in parse_shares(run_plan(text, "--ignore", line.split(" =")[0]).stdout)


@pytest.mark.parametrize("line, is_marked", [
    ("vfs objects = acl_xattr recycle", True), ("vfs objects = acl_xattr", False),
    ("full_audit:success = unlinkat", True), ("fruit:aapl = yes", False),
    ("hide unwriteable files = yes", True), ("hide unwriteable files = no", False),
    ("create mask = 0600", True), ("directory mask = 0777", False),
    ("follow symlinks = no", True), ("follow symlinks = yes", False),
    ("ntlm auth = disabled", True), ("ntlm auth = ntlmv2-only", False),
    ("obey pam restrictions = yes", True), ("inherit owner = yes", True),
    ("veto oplock files = /*.mdb/", True), ("veto files = /*.key/", True), ("comment = x", False)])
def test_dropped_setting_that_protects_data_is_marked(line, is_marked):
    output = run_plan(f"[s]\npath = /s\n{line}").stdout
    assert line in output and (f"{line}\n      PROTECTS DATA: " in output) == is_marked


@pytest.mark.parametrize("name", ["msdfs root", "continuous availability"])
def test_invalid_flag_is_not_taken_for_yes(name):
    result = run_plan(f"[s]\npath = /s\n{name} = nein", check=False)
    assert result.returncode == 2 and "expected yes or no" in result.stderr


def test_hide_unreadable_is_carried_over(start_cluster):
    cluster = start_cluster(1)
    path = cluster.share_directory
    run_apply(cluster, input=f"hide unreadable = yes\n[hiding]\npath = {path}\n"
                             f"[showing]\npath = {path}\nhide unreadable = no")
    shares = json.loads(cluster.run_cli("share", "list", "--json").stdout)
    assert {share["name"]: (share["access_based_enumeration"], share["traverse_check"])
            for share in shares} == {
        "data": (False, False), "hiding": (True, True), "showing": (False, True)}


def test_continuous_availability_is_carried_over(start_cluster):
    cluster = start_cluster(1)
    path = cluster.share_directory
    run_apply(cluster, input=f"[disks]\npath = {path}\ncontinuous availability = yes")
    shares = json.loads(cluster.run_cli("share", "list", "--json").stdout)
    assert {share["name"]: share["continuously_available"] for share in shares} == {
        "data": False, "disks": True}


def test_copy_keeps_the_lines_that_precede_it():
    text = """
        [first]|path = /first|read only = no|guest ok = yes
        [second]|path = /second|write list = b
        [own]|path = /own|valid users = a|read only = yes|copy = first
        [twice]|path = /twice|copy = first|copy = second
        [restricted]|veto files = /*.key/|copy = first"""
    shares = parse_shares(run_plan(text.replace("|", "\n")).stdout)
    assert {name: (share["PATH"], share["WRITE"], share["READ"], share["GUESTS"])
            for name, share in shares.items() if name not in ("first", "second")} == {
        "own": ("/own", "", "a", "no"), "twice": ("/twice", "b", "*", "no")}


@pytest.mark.parametrize("text", [
    "[s]|path = /s|-valid = no",
    "[s]|path = /s|vfs objects = acl_tdb",
    "[s]|path = /s|vfs objects = worm:archive",
    "[s]|path = /s|vfs objects = /usr/lib/vfs/readonly.so",
    "config file = other.conf|[s]|path = /s",
    "root dir = /jail|[s]|path = /s",
    "username map = /etc/samba/users|[s]|path = /s",
    "smb encrypt = required|[s]|path = /s|smb encrypt = desired",
    "hosts deny = 10.|[s]|path = /s|hosts deny =",
    "[s]|path = /s|[global]|hosts allow = 10.",
    "[s]|path = /s|[global]|include = registry"])
def test_share_cannot_lift_a_restriction_of_the_server(text):
    assert parse_shares(run_plan(text.replace("|", "\n")).stdout) == {}


def test_share_with_stored_permissions_needs_consent(tmp_path):
    text = f"[global]\nstate directory = {tmp_path}\n[HR]\npath = /hr\n[h]\npath = /h\n"
    (tmp_path / "smb.conf").write_text(text)
    subprocess.run(["sharesec", "-s", tmp_path / "smb.conf", "HR", "--replace",
                    "S-1-22-1-1000:ALLOWED/0/FULL"], check=True)
    output = run_program("godwit", "migrate", "plan", tmp_path / "smb.conf").stdout
    assert list(parse_shares(output)) == ["h"]
    assert list(parse_shares(run_plan(text).stdout)) == ["HR", "h"]


def test_apply_gives_no_user_the_group_of_the_directory(start_cluster):
    cluster = start_cluster(1)
    directory = cluster.directory / "storage/hr"
    directory.mkdir(0o770)
    os.chown(directory, -1, os.getegid() or 4000)
    run_apply(cluster, input=f"[hr]\npath = {directory}")
    shares = json.loads(cluster.run_cli("share", "list", "--json").stdout)
    assert [share["gid"] for share in shares if share["name"] == "hr"] == [2147483646]


def test_apply_restricts_an_existing_share_as_a_new_one(start_cluster):
    cluster = start_cluster(1)
    cluster.run_cli("share", "set", "data", "--gid", 4000)
    cluster.run_cli("share", "access", "data", "*", "write")
    lines = f"path = {cluster.share_directory}\nvalid users = admin\nvfs objects = recycle"
    run_apply(cluster, input=f"[data]\n{lines}\n[new]\n{lines}")
    existing, new = json.loads(cluster.run_cli("share", "list", "--json").stdout)
    assert existing | {"name": "new"} == new


@pytest.mark.parametrize("command, is_closed", [
    ("chmod 755 hr", False), ("chmod 750 hr", True), ("chmod 705 hr", True),
    ("setfacl -m u:4000:rx hr", False), ("setfacl -m u:4000:r hr", True),
])
@pytest.mark.parametrize("path", ["hr/payroll/", "hr/payroll/%U", "link"])
def test_share_below_a_closed_directory_needs_action(memory_directory, path, command, is_closed):
    (memory_directory / "hr/payroll").mkdir(0o700, parents=True)
    (memory_directory / "link").symlink_to("hr/payroll")
    subprocess.run(f"chmod 755 . hr && {command}", shell=True, cwd=memory_directory, check=True)
    text = f"[payroll]\npath = {memory_directory}/{path}"
    output = run_plan(text).stdout
    assert (f'may not pass the directory "{memory_directory}/hr"' in output) == is_closed
    assert ("needs action" in output) == is_closed
    assert "needs action" not in run_plan(text, "--ignore=parents").stdout


@pytest.mark.parametrize("line, is_refused", [
    ("guest only = yes", True), ("only guest = no", False), ("force user = scanner", True),
    ("acl_xattr:security_acl_name = trusted.NTACL", True),
    ("acl_xattr:security_acl_name = security.NTACL", False),
])
def test_share_whose_users_would_gain_rights_needs_action(line, is_refused):
    assert ("needs action" in run_plan(f"[s]\npath = /s\n{line}").stdout) == is_refused


def test_repetition_keeps_the_write_access_that_it_has_asked_for(start_cluster):
    cluster = start_cluster(1)
    cluster.run_cli("group", "add", "staff")
    text = (f"[cad]\npath = {cluster.share_directory}\nread only = no\nvalid users = @staff\n"
            "read list = intern")
    assert run_apply(cluster, input=text, check=False).returncode == 9
    cluster.run_cli("share", "access", "cad", "staff", "write")
    run_apply(cluster, input=text)
    shares = json.loads(cluster.run_cli("share", "list", "--json").stdout)
    assert (shares[0]["name"], shares[0]["write_list"]) == ("cad", ["staff"])


def test_read_list_takes_the_write_access_of_every_user_from_an_existing_share(start_cluster):
    cluster = start_cluster(1)
    cluster.run_cli("share", "access", "data", "*", "write")
    text = f"[data]\npath = {cluster.share_directory}\nread only = no\nread list = intern"
    assert run_apply(cluster, input=text, check=False).returncode == 9
    share, = json.loads(cluster.run_cli("share", "list", "--json").stdout)
    assert "*" in share["read_list"] and "*" not in share["write_list"]


@pytest.mark.parametrize("mode, is_created", [(0o755, True), (0o750, False)])
def test_apply_creates_a_share_only_below_open_directories(start_cluster, memory_directory, mode,
                                                           is_created):
    cluster = start_cluster(1)
    (memory_directory / "payroll").mkdir()
    memory_directory.chmod(mode)
    cluster.run_cli("migrate", "apply", "-", IGNORE_SHARESEC, check=is_created,
                    input=f"[payroll]\npath = {memory_directory}/payroll")
    assert ("payroll" in cluster.run_cli("share", "list").stdout) == is_created


def test_apply_tells_users_from_groups(start_cluster):
    cluster = start_cluster(1)
    (cluster.directory / "storage/s").mkdir()
    cluster.run_cli("user", "import", "-", input="name,groups\nalice,staff\nbob,payroll")
    text = f"[s]\npath = {cluster.directory}/storage/s\nvalid users = payroll @bob alice @staff"
    result = run_apply(cluster, input=text, check=False)
    shares = json.loads(cluster.run_cli("share", "list", "--json").stdout)
    assert [sorted(share["read_list"]) for share in shares if share["name"] == "s"] == [
        ["alice", "staff"]]
    assert result.returncode == 9 and '"payroll" is not a user' in result.stdout


def test_spelling_does_not_change_the_plan():
    respelled = "\ufeff" + SAMPLE.replace("valid users", "ValidUsers").replace(" = ", "=\t")
    expected = parse_shares(run_plan(SAMPLE).stdout)
    assert parse_shares(run_plan(respelled.replace("\n", "\r\n")).stdout) == expected
    assert list(expected) == ["CAD", "public"]


@pytest.mark.parametrize("text, message", [
    ("[s]\nread only = no ; comment", '-:2: read only="no ; comment" is invalid'),
    ("[s]\nvalid users alice", '-:2: "valid users alice" is invalid'),
    ("[s\npath = /s", '-:1: "[s" is invalid'),
    ("[s]\ncopy = t", "expected an earlier share's name"),
    ("[s]\ninclude = /absent.conf", 'cannot open "/absent.conf"'),
    ("idmap config A:backend = rid\nidmap config A:range = 9-1", "expected FIRST_ID-LAST_ID"),
    ("# Only a comment.", "has no settings"),
])
def test_invalid_file_is_refused_with_its_line(text, message):
    result = run_plan(text, check=False)
    assert result.returncode != 0 and message in result.stderr and not result.stdout


def test_file_that_includes_itself_is_refused(tmp_path):
    (tmp_path / "smb.conf").write_text("include = smb.conf\ninclude = smb.conf")
    result = run_plan("", path=tmp_path / "smb.conf", check=False)
    assert result.returncode == 2 and "nested too deeply" in result.stderr


def test_apply_creates_what_it_can_and_can_be_repeated(start_cluster, connect):
    cluster = start_cluster(1)
    storage = cluster.directory / "storage"
    for name in ("cad", "public", "hr"):
        (storage / name).mkdir()
    (storage / "public/notice").write_text("text")
    cluster.run_cli("group", "add", "cad staff", "--gid", 4000)
    cluster.run_cli("user", "import", "-", input="name\nalice\nbob")

    def apply_sample(*arguments):
        result = run_apply(cluster, "--json", *arguments, check=False,
                           input=SAMPLE.replace("/srv", str(storage)))
        assert result.returncode == 9, result.stderr
        return [(omission["section"], omission["reason"])
                for omission in json.loads(result.stdout)["omissions"] if omission["needs_action"]]

    def list_shares():
        return {share["name"]: share
                for share in json.loads(cluster.run_cli("share", "list", "--json").stdout)}

    omissions = apply_sample()
    assert [section for section, _ in omissions] == ["hr", "homes", "global", "CAD"]
    assert "carol" in omissions[-1][1]
    shares = list_shares()
    assert set(shares) == {"data", "CAD", "public"}
    assert sorted(shares["CAD"]["write_list"]) == ["bob", "cad staff"]
    assert shares["CAD"]["gid"] == 4000
    assert (shares["public"]["write_list"], shares["public"]["read_list"]) == (["alice"], ["*"])
    assert shares["public"]["allows_guests"] and not shares["public"]["allows_guest_writes"]
    assert connect(cluster).listdir("public") == ["notice"]

    cluster.run_cli("user", "import", "-", input="name\ncarol")
    for _ in range(2):
        omissions = apply_sample("--domain-sid", f"corp={DOMAIN_SID}", "--ignore", "hosts allow")
        assert [section for section, _ in omissions] == ["homes"]
    shares = list_shares()
    assert "carol" in shares["CAD"]["write_list"] and shares["hr"]["write_list"] == ["*"]
    assert cluster.run_cli("idmap", "get", f"{DOMAIN_SID}-1104", "--allocate").stdout == "100104\n"


def test_apply_leaves_another_share_with_the_same_name(cluster):
    result = run_apply(cluster, check=False, input="[DATA]\npath = /other\nguest ok = yes")
    assert result.returncode == 9 and "a share with this name has path=" in result.stdout
    shares = json.loads(cluster.run_cli("share", "list", "--json").stdout)
    assert not next(share for share in shares if share["name"] == "data")["allows_guests"]


@pytest.mark.parametrize("text, expected", [
    ("[homes]|path = /h/%S|valid users = %S, %D%w%S|read only = no", ("/h/%U", "*", "")),
    ("[profiles]|path = /h/%u/|valid users = @staff", ("/h/%U", "", "staff")),
    ("[other]|path = /h/%S", None), ("[homes]|path = /h", None), ("[homes]|path = /%D/%U", None)])
def test_path_with_the_name_of_the_user_gives_home_directories(text, expected):
    shares = parse_shares(run_plan(text.replace("|", "\n")).stdout).values()
    assert [(share["PATH"], share["WRITE"], share["READ"]) for share in shares] == (
        [expected] if expected else [])


def test_homes_recycle_bin_and_veto_files_are_carried_over(start_cluster):
    cluster = start_cluster(1)
    settings = (f"path = {cluster.share_directory}/%U\nvfs objects = acl_xattr recycle\n"
                "veto files = /*.locky/a,b/\n")
    for _ in range(2):
        run_apply(cluster, "--ignore", "veto files", input="[homes]\n" + settings)
    shares = json.loads(cluster.run_cli("share", "list", "--json").stdout)
    assert [(share["home_directories"], share["recycle_days"], share["block_names"])
            for share in shares] == [(False, 0, []), (True, 3650, ["*.locky", "a?b"])]
    result = run_apply(cluster, "--ignore", "veto files", check=False, input="[data]\n" + settings)
    assert result.returncode == 9 and "a share with this name has path=" in result.stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="files of several users need root")
def test_only_guests_have_the_group_nogroup(start_cluster, connect):
    cluster = start_cluster(1)
    cluster.run_cli("user", "add", "bob", input="password")
    directory = cluster.share_directory.with_name("old")
    directory.mkdir()
    directory.chmod(0o777)
    (directory / "file").write_text("confidential")
    os.chown(directory / "file", 4000, 65534)
    (directory / "file").chmod(0o660)
    run_apply(cluster, input=f"[old]\npath = {directory}\nread only = no\nguest ok = yes\n")
    session = connect(cluster, user="bob", password="password")
    assert get_status(read_file, session, "file", "old") == "ACCESS_DENIED"
    write_file(session, "own", b"saved", "old")
    assert "confidential" in run_smbclient(
        cluster, "get file -", credentials=("GUEST", ""), share="old")


def test_plan_gives_a_reason_for_each_module():
    line = "vfs objects = recycle full_audit /lib/fruit.so"
    reason = run_plan(f"[old]\npath = /srv\n{line}\n").stdout.split(line)[1]
    assert "`recycle` becomes --recycle-days" in reason
    assert "`full_audit` is replaced by `godwit audit`" in reason
    assert "`fruit` has no replacement" in reason


@pytest.mark.skipif(os.geteuid() != 0, reason="files of several users need root")
def test_migration_admits_no_user_without_a_directory(start_cluster, connect):
    cluster = start_cluster(1)
    cluster.run_cli("user", "add", "bob", input="password")
    run_apply(cluster, input=f"[old]\npath = {cluster.share_directory}/%U\nread only = no\n")
    session = connect(cluster, user="bob", password="password")
    for share in ("old", "bob"):
        assert get_status(write_file, session, "file", b"new", share) == "BAD_NETWORK_NAME"
    assert not (cluster.share_directory / "bob").exists()
    (cluster.share_directory / "bob").mkdir()
    cluster.run_cli("share", "refresh", "old")
    write_file(session, "file", b"new", "old")
    assert (cluster.share_directory / "bob/file").read_bytes() == b"new"
