"""Case-insensitive lookups and listings in a directory of 100,000 files."""

import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import godwit

FILE_COUNT = 100_000


def measure_median_duration(operation, repetition_count, prepare=lambda index: None):
    durations = []
    for index in range(repetition_count):
        prepare(index)
        start_time = time.perf_counter()
        operation(index)
        durations.append(time.perf_counter() - start_time)
    return statistics.median(durations)


def test_absent_names_cost_no_scan_while_nodes_create_files(cluster, connect, test_directory):
    directory = cluster.share_directory / test_directory
    for index in range(FILE_COUNT):
        os.mknod(directory / f"Part{index}.prt")
    sessions = [connect(cluster, node) for node in range(cluster.node_count)]

    def create_file(index):
        creator = sessions[index % len(sessions)]
        creator.open("data", f"{test_directory}/New{index}", disposition="create").close()
        assert sessions[0].stat("data", f"{test_directory}/NEW{index}").size == 0

    def look_up_absent_name(index):
        with pytest.raises(godwit.NotFound):
            sessions[0].stat("data", f"{test_directory}/absent{index}")

    scan_duration = measure_median_duration(lambda index: os.listdir(directory), 5)
    assert measure_median_duration(look_up_absent_name, 100) < scan_duration / 4
    assert measure_median_duration(look_up_absent_name, 100, create_file) < scan_duration / 4
    assert sessions[0].stat("data", f"{test_directory}/PART99999.PRT").size == 0
    assert sessions[1].listdir("data", test_directory) == sorted(os.listdir(directory))


def test_lookup_finds_a_file_while_renames_change_its_case(cluster, connect, test_directory):
    directory = cluster.share_directory / test_directory
    for index in range(999):
        os.mknod(directory / f"{index:0200}")
    os.mknod(directory / "name")
    session = connect(cluster)

    def find_name():
        return all(session.stat("data", f"{test_directory}/Name") for _ in range(1500))

    handle = connect(cluster).open("data", f"{test_directory}/name", access="d")
    with ThreadPoolExecutor() as executor:
        lookups = executor.submit(find_name)
        while not lookups.done():
            for name in ("NAME", "nAME", "naME", "name"):
                handle.rename(f"{test_directory}/{name}")
    assert lookups.result()
