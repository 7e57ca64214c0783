# Validating a guard

A guard proves that nothing has conflicted with an orphan, so it must exist wherever its record is served after the death. Two nodes can serve without it:
a suspected master that has not learned of that, and a master that has joined while the dead node was silent. Release 0.4.0 discarded the handle in both cases.

Only that node knows what it has granted, so the guard now starts, names it, and restores nothing until that node has accepted it.

Options that were rejected:

- **Forward the backups in each takeover.** An evicted node with a lease can still change its backups, so the forwarded one could have a released lock.
- **Let no master grant after a death until all members have answered.** One silent member would delay every release.
- **Treat no raise of a node's own counter as an absence.** A degradation, or a sole survivor's raise, can skip the value with which others hold it absent.
  A repeated view cannot, because all nodes apply it. So a sole survivor still discards its guards when a silent node may have served their records.
