from . import clients, delegation, fencing, handover, network  # noqa: F401
from . import overload, processes, recovery, replacing, scale, storage, trees  # noqa: F401
