from permissions.conftest import root_cluster, root_site  # noqa: F401
from smb.conftest import connect_leasing, connect_smb, connect_socket  # noqa: F401
