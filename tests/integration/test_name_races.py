"""Overlapping changes of names are all answered."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import godwit


def run_after_delay(delay, function, *arguments):
    time.sleep(delay)
    function("data", *arguments)


def test_directory_deletion_does_not_deadlock_with_renames(fresh_cluster, connect, exit_stack):
    sessions = [connect(fresh_cluster, node_id, timeout=20) for node_id in range(3)]
    executor = ThreadPoolExecutor(3)
    exit_stack.callback(executor.shutdown, wait=False)
    for index in range(1000):
        directory, file = f"directory{index}", f"file{index}"
        sessions[0].mkdir("data", directory)
        sessions[0].open("data", file, "w", disposition="create").close()
        requests = [(sessions[0].delete, directory),
                    (sessions[1].rename, file, f"{directory}/file"),
                    (sessions[2].rename, file, directory)]
        # Each decimal digit of `index` selects one request's delay.
        futures = [executor.submit(run_after_delay, index // 10**digit % 10 * 1e-4, *request)
                   for digit, request in enumerate(requests)]
        unanswered = wait(futures, timeout=30).not_done
        if unanswered:  # They would block the sessions' close, and the executor's threads.
            fresh_cluster.kill_node(0, 1, 2)
        assert not unanswered, f"requests of round index={index} got no answer"
        assert not any(isinstance(future.exception(), godwit.Retry) for future in futures)
