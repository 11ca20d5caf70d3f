# An export kept linked records because of a value that is no identity any more

**Found by** an independent tester (a model), with random traces on real processes and no fault.

**Symptom.** A trace had a login in `enduser.id`, and a `value_pattern` then made that nobody. After the erasure of its rider had completed, queries returned nothing of the trace, and an export still served it. `other_party_keys` had the first effect too.

| Order | Cause | Fix |
|---|---|---|
| Rule, export, mention of the rider | The lookup of owners [withdrew](../decisions/withdrawn-identities.md) an identity only if the trace had a mention already. The row kept the login as its owner, and [that vetoed](shared-trace-outlives-its-riders.md) the link tombstone of the later mention. | An export reviews the earlier records of every trace that has an identity. |
| Rule, erasure while the export runs | The erasure removed the record with the login after the scan and before the lookup, so nothing withdrew it. The random traces found this after the first fix. | A lookup drops an identity that would veto a link tombstone which exists at its end. |
| Export, rule, with expired link rows | The login kept its own row from the rider's erasure, so the export had removed that owner. Release 0.4.0 does so too. | The export fails if its earlier rules keep a row that the current ones do not, as after an upgrade of the matcher. |

**Rejected.**
- Trusting no veto of an export. It brings back the loss of another rider's rows once the records with an alias have expired.
- Keeping every owner of every row. The erasure of a rider would withdraw the parts and list the downloads of their drivers.

**Tests.** `TestRegressions/outdated-veto-in-*`, `TestRegressions/export-before-a-value-pattern`.

**Cost.** While records from before a rule change or an upgrade are stored, an export reads those of its traces once more. With 300,000 log records, three nodes used 1.22 to 1.55 s of CPU instead of 0.97 to 1.05 s (three exports each, on a busy host). After a rule change, the reading of an existing part matches each row twice more.
