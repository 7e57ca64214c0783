# A failback was suspected of ending SMB sessions (not reproduced)

**Found by** a review of the fault tests: two CephFS scenarios count a host's return as part of its fault, because SMB
connections were once lost when its address moved back.

**Tried.** Without that allowance, `cephfs-silent-host` passed with two seeds and `cephfs-isolated-host` with one. Three runs
do not exclude a race, so the allowance stays.

**Lead.** A connection without a session does not pin its address. If its logon completes between the address's release and its
removal from the interface, the new session is lost at once. That order was not forced, and nothing was changed.
