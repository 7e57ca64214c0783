from . import clients, fencing, handover, network, processes, recovery, scale, storage  # noqa: F401
