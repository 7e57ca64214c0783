"""A cluster that has its shares at the paths that the samples of earlier releases store."""

import re
import shutil
import subprocess
from pathlib import Path

from local_cluster import REPOSITORY_DIRECTORY, LocalCluster, get_program_path

SAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/integration/samples"
SAMPLE_ROOT = Path("/tmp/godwit-sample")


class SampleCluster(LocalCluster):
    """Its nodes run in a mount namespace in which `volume_directory` is at SAMPLE_ROOT."""

    def __init__(self, directory, volume_directory):
        super().__init__(directory, 2)
        self.volume_directory = volume_directory

    def start(self):
        SAMPLE_ROOT.mkdir(exist_ok=True)
        subprocess.run(
            ["unshare", "--mount", "sh", "-c", 'mount --rbind "$1" "$2" && shift 2 && exec "$@"',
             "sh", self.volume_directory, SAMPLE_ROOT, get_program_path("godwit"), "cluster",
             "start", "--nodes=2", "--no-restart", "--dir", self.directory], check=True)

    def use_sample_password(self):
        text = self.config_path.read_text()
        self.config_path.write_text(re.sub("password = .*", 'password = "sample password"', text))

    def restart_from_sample(self, sample):
        """Replaces the cluster directory and the replicas by those in the directory `sample`."""
        self.stop()
        for source, destination in [("cluster", "storage/cluster"), ("state", "nodes/0/state")]:
            shutil.rmtree(self.directory / destination)
            shutil.copytree(sample / source, self.directory / destination)
        shutil.rmtree(self.directory / "nodes/1/state")
        self.use_sample_password()
        self.start()
