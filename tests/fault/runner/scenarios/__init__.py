from . import clients, delegation, fencing, handover, network  # noqa: F401
from . import overload, processes, recovery, scale, storage  # noqa: F401
