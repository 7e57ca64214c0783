"""Adds the protocol's generated modules to the package when pip builds it from the source tree."""

import shutil
import subprocess
from pathlib import Path

from setuptools import setup
from setuptools.command.build_py import build_py

SCHEMA_DIRECTORY = Path(__file__).resolve().parent.parent / "proto"


class BuildWithSchemas(build_py):  # type: ignore[misc]  # setuptools has no annotations.
    def run(self) -> None:
        if shutil.which("protoc") is None:
            raise SystemExit("protoc is not on PATH; install the package protobuf-compiler")
        super().run()
        subprocess.run(
            ["protoc", f"--proto_path={SCHEMA_DIRECTORY}", f"--python_out={self.build_lib}",
             "godwit/proto/admin.proto", "godwit/proto/client.proto"], check=True)


setup(cmdclass={"build_py": BuildWithSchemas})
