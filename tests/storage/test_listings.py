"""Listings on storage that returns a directory in several parts."""

from concurrent.futures import ThreadPoolExecutor, wait


def test_listing_omits_no_name_whose_case_changes_during_its_scan(
        mount_slow_storage, start_mounted_cluster, connect):
    mounts = [mount_slow_storage() for _ in range(2)]
    settings = ["cluster.fencing=command", 'cluster.fence_agent=["/bin/false"]']
    cluster = start_mounted_cluster([mount.mount_point for mount in mounts], settings)
    names = [f"{index:03}-{'part' * 40}" for index in range(1000)]
    directory = mounts[0].backing_directory / "data/parts"
    directory.mkdir()
    for name in names:
        (directory / name).touch()
    lister, editor = connect(cluster, 0), connect(cluster, 1)

    def rename_files():
        for name in names[::30]:
            editor.rename("data", f"parts/{name}", f"parts/{name.upper()}")

    with ThreadPoolExecutor() as executor:
        with mounts[0].add_rule("readdir", path="data/parts", block=True, skip_count=1) as rule:
            listing = executor.submit(lister.listdir, "data", "parts")
            rule.wait_until_blocked()
            renames = executor.submit(rename_files)
            wait([renames], timeout=1)  # They may wait for the scan.
        assert [name.lower() for name in listing.result()] == names
        renames.result()
