from . import clients, fencing, handover, network, overload  # noqa: F401
from . import processes, recovery, scale, storage  # noqa: F401
