# The leads of 0.4.0

Independent testers (models) listed these suspicions about 0.4.0, mostly from reading. This is the verdict on each that had no script. "By reading" means that nothing was run.

| Lead | Verdict | Record or test |
|---|---|---|
| A rollback reuses confirmed offsets | Real, fixed | [confirmed-offsets-after-a-rollback.md](../bugs/confirmed-offsets-after-a-rollback.md) |
| A late link with fewer than two witnesses | Real, fixed | [late-link-with-one-witness.md](../bugs/late-link-with-one-witness.md) |
| A `window` above an hour exceeds the slack of link retention | Real in one use of that slack, fixed | [outdated-records-of-a-long-window.md](../bugs/outdated-records-of-a-long-window.md) |
| A segment that is deleted while open goes unnoticed | Real, fixed | [small-leads.md](../bugs/small-leads.md) |
| A full queue of provisional entries stops ingest | Not real while searches end. A batch then waits for its own search, and gets a read barrier if that fails. If searches take 2 s or more, such a batch can get a 503. With searches of 5 s, the retries of eight senders all succeed and the queue empties. Whether retries prolong an overload of real machines was not measured. | `TestRetriesAtAFullQueueAreAcknowledgedAndLeaveItEmpty`, the scenarios `provisional-entries-*`, and each seed with room for one entry |
| The discovery cursor never advances | Real, fixed | [discovery-cursor-under-steady-late-links.md](../bugs/discovery-cursor-under-steady-late-links.md) |
| A steady replay keeps an export `running` | Not real: a status waits only for the entries that precede it. It says `running` while each search of its traces takes over 2 s. | `TestExportIsReadyWhileItsTraceIsAlwaysProvisional` |
| The ledger grows with an erased sender | Real, fixed on the controllers and in backups. The tombstone journal of each node has [its own entry](../decisions/growth-that-stays.md). | [ledger-grows-with-expired-links.md](../bugs/ledger-grows-with-expired-links.md) |
| Catalog entries of exports are never removed | Real, and it stays: a few hundred bytes for each export, beside its audit event and its downloads, which receipts need for ever. | |
| The cache of shared reads grows | Real, fixed | [shared-reads-of-unused-routes.md](../bugs/shared-reads-of-unused-routes.md) |
| 4,096 partitions on three small nodes fail reads | Real, fixed by a refusal | [more-partitions-than-the-nodes-carry.md](../bugs/more-partitions-than-the-nodes-carry.md) |
| The Ingress of the chart limits bodies to 1 MB | Real, fixed by its default annotations. No Ingress has run. | Commit e3ba0b69 |
| The chart cannot restore a backup or recover the controllers | Real, fixed. It still has no value for a further volume or environment variable. | `TestRenderedChartRestoresABackupAndRecoversTheControllers` |
| A changed `volumeSize` fails `helm upgrade` | Real, a rule of Kubernetes. The refusal loses nothing, and [the manual](../../docs/operations/kubernetes.md#growth-and-removal) has the way. Not run. | |
| A removed zone or group is not drained | Real, as for any node that disappears: erasures wait, and the claims stay. The manual now says so. `helm.sh/resource-policy: keep` was rejected, because the pods would also outlive `helm uninstall`. A refusal through `lookup` was not built. | |
| A throttled pod looks idle | Real, fixed for cgroup version 2 | [small-leads.md](../bugs/small-leads.md) |
| Failed rounds are not logged | Real, fixed | The same |
| The single GOAWAY refuses calls | Real, fixed | The same |
| `SSL_CERT_FILE` adds a CA | Real, fixed | The same |
| The version of an image ends in `+dirty` | Real, fixed | The same |
| An integer `service.name` in Jaeger; -0 in `group_by` | Real, fixed | [integer-service-and-negative-zero.md](../bugs/integer-service-and-negative-zero.md) |
| The undo of a rotation; the saved secret and later backups | Real, fixed | [rotation-files.md](../bugs/rotation-files.md) |
| LogQL: literals, `decolorize`, `__name__`, timeouts | Handled with the other differences from Loki | [logql-silent-differences.md](../bugs/logql-silent-differences.md) |
