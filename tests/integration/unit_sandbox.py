"""Executes its arguments with the capabilities, system calls and socket families of the unit.

Where systemd would fail a call, the process is killed, so that no refusal goes unnoticed.
"""

import ctypes
import os
import re
import socket
import subprocess
import sys
from pathlib import Path

UNIT_PATH = Path(__file__).resolve().parents[2] / "packaging/godwitd.service"
SCMP_ACT_KILL_PROCESS, SCMP_ACT_ALLOW, SCMP_CMP_EQ = 0x80000000, 0x7FFF0000, 4


class ArgumentComparison(ctypes.Structure):
    _fields_ = [("index", ctypes.c_uint), ("operator", ctypes.c_int),
                ("value", ctypes.c_uint64), ("mask", ctypes.c_uint64)]


def read_setting(name):
    return " ".join(re.findall(f"^{name}=(.*)", UNIT_PATH.read_text(), re.MULTILINE)).split()


def expand_system_calls(names):
    output = subprocess.check_output(["systemd-analyze", "syscall-filter"], text=True)
    groups = {block.split()[0]: re.findall(r"^ +([@\w-]+)$", block, re.MULTILINE)
              for block in output.split("\n\n") if block.startswith("@")}
    for name in (pending := list(names)):
        pending += groups[name] if name.startswith("@") else []
    return {name for name in pending if not name.startswith("@")}


def install_filter():
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(SCMP_ACT_KILL_PROCESS))

    def allow_call(name, *comparisons):
        if (number := library.seccomp_syscall_resolve_name(name.encode())) >= 0:
            array = (ArgumentComparison * len(comparisons))(*comparisons)
            assert library.seccomp_rule_add_array(
                context, SCMP_ACT_ALLOW, number, len(array), array) == 0, name

    for name in expand_system_calls(read_setting("SystemCallFilter")) - {"socket"}:
        allow_call(name)
    for family in read_setting("RestrictAddressFamilies"):
        allow_call("socket", ArgumentComparison(0, SCMP_CMP_EQ, getattr(socket, family)))
    assert library.seccomp_load(context) == 0  # It also sets no_new_privs.


if __name__ == "__main__":
    capabilities = [f"+{name[4:].lower()}" for name in read_setting("CapabilityBoundingSet")]
    install_filter()
    os.execvp("setpriv", ["setpriv", "--bounding-set", ",".join(["-all", *capabilities]),
                          *sys.argv[1:]])
