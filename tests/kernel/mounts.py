"""Mounts the kernel's SMB, NFS and CephFS clients in a guest."""

import tomllib

STORAGE_MOUNT_POINT = "/mnt/storage"


def mount_smb(guest, cluster, node_id=0, mount_point="/mnt/smb", options=(), public=False):
    """Mounts the share `data` as the administrator, on a new connection.

    With `public`, it connects to the node's public address instead of its fixed one.
    """
    client = tomllib.loads(cluster.config_path.read_text())
    node = tomllib.loads((cluster.directory / f"nodes/{node_id}/godwitd.toml").read_text())
    fixed_endpoint = client["nodes"][node_id]["address"]
    endpoint = client["public_addresses"][node_id] if public else fixed_endpoint
    options = [f"port={node['smb']['port']}", f"username={client['user']}",
               f"password={client['password']}", "nosharesock", *options]
    mount_file_system(guest, "cifs", f"//{endpoint.partition(':')[0]}/data", mount_point, options)


def start_nfs_server(guest):
    """Exports the guest's /srv/export with NFS 4, without a grace period."""
    guest.run("""
        mkdir -p /srv/export /var/lib/nfs/v4recovery
        touch /var/lib/nfs/{etab,rmtab}
        modprobe --ignore-install nfsd
        mount -t nfsd none /proc/fs/nfsd
        exportfs -i -o rw,sync,no_root_squash,fsid=0,no_subtree_check '*:/srv/export'
        rpc.mountd -N 3
        rpc.nfsd -N 3 8
        echo Y >/proc/fs/nfsd/v4_end_grace
    """)


def mount_nfs(guest, server, mount_point=STORAGE_MOUNT_POINT, options=()):
    mount_file_system(guest, "nfs", f"{server.address}:/", mount_point, ["vers=4.2", *options])


def mount_cephfs(guest, ceph, mount_point=STORAGE_MOUNT_POINT, options=()):
    """Starts a new client of the CephStorage `ceph`."""
    # Without its helper program, which needs a configuration file and a key.
    mount_file_system(guest, "ceph", f"{ceph.address}:6789:/", mount_point,
                      ["name=admin", "noshare", *options], flags="--internal-only")


def mount_file_system(guest, type_name, source, mount_point, options, flags=""):
    guest.run(f"mkdir -p {mount_point}\n"
              f"mount {flags} -t {type_name} -o {','.join(options)} {source} {mount_point}")
