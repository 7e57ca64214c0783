from . import cephfs, clients, delegation, fencing, handover, isolation, network  # noqa: F401
from . import overload, processes, promises, recovery, replacing, scale, shares  # noqa: F401
from . import storage, storage_errors, trees, upgrades  # noqa: F401
