"""Random changes of a tree and of its quotas, through a share and one inside it, against a model.

QUOTA_SWEEP_SEEDS=N runs N seeds instead of one.
"""

import json
import os
import random

import godwit
import pytest

from local_cluster import wait_until
from quota_checks import MIB

SEEDS = range(int(os.environ.get("QUOTA_SWEEP_SEEDS", 1)))
STEP_COUNT = 100
UNIT = 128 << 10  # Of a file's size. A quota's directories take less.
SHARE_PATHS = {"data": "", "inner": "/inner"}


def is_at_or_below(path, directory):
    return f"{path}/".startswith(f"{directory}/")


def get_parent(path):
    return path.rpartition("/")[0]


class QuotaSweep:
    """A path is empty for the root of `data`, and otherwise starts with a slash."""

    def __init__(self, cluster, sessions, share_directory, is_cephfs):
        self.cluster, self.sessions, self.is_cephfs = cluster, sessions, is_cephfs
        self.directories = list(SHARE_PATHS.values())
        self.sizes = {}  # Of the files, in units.
        self.limits = {}
        self.listing_shares = {}  # By quota: the shares through which it was set.
        sessions[0].mkdir("data", "inner")
        cluster.run_cli("share", "add", "inner", f"{share_directory}/inner", "--write", "*")

    def run(self, seed):
        self.random = random.Random(seed)
        steps = [*[self.create_directory, self.create_file, self.set_quota, self.move_file] * 2,
                 *[self.move_directory] * 4, self.remove_quota, self.delete_entry]
        for self.step_index in range(STEP_COUNT):
            self.session = self.random.choice(self.sessions)
            self.random.choice(steps)()
            self.check_list(checks_usage=not self.is_cephfs)
        wait_until(lambda: not self.list_wrong_usage(self.list_quotas()), 60, "the model's usage")
        self.check_enforcement()

    def choose_share(self, *paths):
        """Returns a share that has all `paths`, and those relative to it."""
        share = self.random.choice([name for name, root in SHARE_PATHS.items()
                                    if all(is_at_or_below(path, root) for path in paths)])
        print(self.step_index, share, *paths)
        return share, *(path[len(SHARE_PATHS[share]) + 1:] for path in paths)

    def choose_new_path(self, directories=None):
        return f"{self.random.choice(directories or self.directories)}/e{self.step_index}"

    def find_quota(self, path):
        return max((quota for quota in self.limits if is_at_or_below(path, quota)),
                   key=len, default=None)

    def create_directory(self):
        path = self.choose_new_path()
        self.session.mkdir(*self.choose_share(path))
        self.directories.append(path)

    def create_file(self):
        path = self.choose_new_path()
        self.sizes[path] = self.random.randint(1, 2)
        with self.session.open(*self.choose_share(path), "w", disposition="create") as file:
            file.write(0, b"x" * UNIT * self.sizes[path])

    def set_quota(self):
        path = self.random.choice(self.directories)
        share, relative_path = self.choose_share(path)
        self.limits[path] = (8 * MIB) + (self.step_index << 12)
        self.cluster.run_cli("quota", "set", f"{share}/{relative_path}", self.limits[path])
        self.listing_shares.setdefault(path, set()).add(share)

    def remove_quota(self):
        path = self.random.choice(list(self.limits) or self.directories)
        self.cluster.run_cli("quota", "set", "/".join(self.choose_share(path)), "none")
        self.limits.pop(path, None)
        self.listing_shares.pop(path, None)

    def delete_entry(self):
        entries = [*self.sizes, *self.directories]
        parents = {*map(get_parent, entries), *SHARE_PATHS.values()}
        if leaves := [path for path in entries if path not in parents]:
            path = self.random.choice(leaves)
            self.session.delete(*self.choose_share(path))
            self.rename_in_model(path, None)

    def move_file(self):
        if self.sizes:
            path = self.random.choice(list(self.sizes))
            others = [other for other in self.sizes if other != path]
            self.move_entry(path, self.random.choice([self.choose_new_path(), *others[-1:]]))

    def move_directory(self):
        if paths := self.directories[len(SHARE_PATHS):]:
            path = self.random.choice(paths)
            parents = [other for other in self.directories if not is_at_or_below(other, path)]
            self.move_entry(
                path, self.choose_new_path(self.random.choice([parents, [get_parent(path)]])))

    def move_entry(self, path, new_path):
        changes_quota = self.find_quota(get_parent(path)) != self.find_quota(get_parent(new_path))
        is_plain_directory = path in self.directories and path not in self.limits
        try:
            self.session.rename(*self.choose_share(path, new_path), replace=path in self.sizes)
        except godwit.Error as error:
            assert error.status == godwit.Status.NOT_SAME_DEVICE
            assert changes_quota and (self.is_cephfs or is_plain_directory)
        else:
            self.rename_in_model(path, new_path)

    def rename_in_model(self, path, new_path):
        def rename_keys(values):
            kept = {key: value for key, value in values.items() if not is_at_or_below(key, path)}
            return kept | {new_path + key[len(path):]: value for key, value in values.items()
                           if key not in kept and new_path}

        self.directories = list(rename_keys(dict.fromkeys(self.directories)))
        self.sizes, self.limits = rename_keys(self.sizes), rename_keys(self.limits)
        self.listing_shares = {
            quota: {share for share in shares if is_at_or_below(quota, SHARE_PATHS[share])}
            for quota, shares in rename_keys(self.listing_shares).items()}

    def list_quotas(self):
        quotas = json.loads(self.cluster.run_cli("quota", "list", "--json").stdout)
        paths = [f"{SHARE_PATHS[quota['share']]}/{quota['path']}".rstrip("/") for quota in quotas]
        return {(quota["share"], path): quota for path, quota in zip(paths, quotas)}

    def compute_usage(self, quota):
        """On CephFS a file counts for every quota above it, and otherwise for the nearest."""
        return sum(size for path, size in self.sizes.items() if is_at_or_below(path, quota)
                   and (self.is_cephfs or self.find_quota(path) == quota))

    def list_wrong_usage(self, quotas):
        return [(quota, self.compute_usage(path)) for (_, path), quota in quotas.items()
                if quota["used_bytes"] // UNIT != self.compute_usage(path)]

    def check_list(self, checks_usage):
        quotas = self.list_quotas()
        assert set(quotas) >= {(share, path) for path, shares in self.listing_shares.items()
                               for share in shares}
        for (_, path), quota in quotas.items():
            assert quota["limit_bytes"] == self.limits.get(path), path
        assert not checks_usage or self.list_wrong_usage(quotas) == []

    def check_enforcement(self):
        assert self.limits
        for path in self.random.sample(self.directories, 3):
            share, file_path = self.choose_share(f"{path}/large")

            def write_file():
                with self.session.open(share, file_path, "w", disposition="create") as file:
                    # CephFS adds only a write's own growth to a usage that is some seconds old.
                    for index in reversed(range(9)):
                        file.write(index * MIB, b"x" * MIB)

            if self.find_quota(path) is None:
                write_file()
            else:
                with pytest.raises(godwit.Error, match="DISK_FULL"):
                    write_file()
            self.session.delete(share, file_path)
