from . import clients, fencing, network, processes, recovery, scale, storage  # noqa: F401
