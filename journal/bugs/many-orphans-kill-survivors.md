# Many orphans killed the survivors

**Found by** an independent test of the core. 300,000 handles of a dead node, or 16,000 of one file, made the other nodes' record loops seem stuck.

**Cause.** The loops over orphans reported no progress, each new guard examined all earlier ones of its file, and an owner stored all backups again in one callback.

**Fix.** A new guard examines only itself, the loops count their steps, and the owner works in batches. The guards must still start in the callback of the death.

**Test.** `ManyGuardsOfOneFileStartInLinearSteps`.
