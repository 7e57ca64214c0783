"""Files that the daemon itself may be unable to open."""


def test_times_of_an_unreadable_file_can_be_changed(site):
    site.create_file("hanna", "plan")
    (site.directory / "plan").chmod(0o200)
    site.cluster.run_cli("share", "refresh", site.share)
    with site.sessions["hanna"].open(site.share, "plan", "m") as handle:
        handle.set_info(modification_time=10**18)
    assert (site.directory / "plan").stat().st_mtime_ns == 10**18
