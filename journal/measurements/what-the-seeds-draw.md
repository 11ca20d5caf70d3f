# What the seeds and `verify` draw together

The bugs of linked records came from combinations. This compares the two checks with the list of their ingredients.

| Ingredient | Random seeds | `tombline-load verify` |
|---|---|---|
| An identity and a mention of one trace in different partitions | Yes | Yes |
| Rejected records that link their trace | Added | Added |
| Rule changes | Aliases in one seed of seven, another party's key in three of four | With its flags |
| A raised horizon | Added, in half of the seeds with a short one. The checks keep the earlier horizon. | Missing: the operator can raise it, but the checks keep `--link-horizon` |
| Expiry of links | With a horizon of 15 s, in 7 of 32 seeds | With `--link-horizon` |
| Expiry of records | Missing: only in scenarios, which have no rejected record and no raise beside the workload | With `--retention` |
| Outages | Yes | The caller injects them |
| Slow exports | 200 rows a second ended in about a second. 10 are added. | The same |
| Stores of earlier releases | Missing: `rolling-upgrade` runs one build at two cluster versions, and the fixtures have tests of their own | Missing: a history starts empty. It can span an upgrade, but then reports the bugs of the earlier release. |

`verify` found 84 violations in 40 s on three processes of 0.4.0 without a fault: 50 `linked_record`, 31 `missing_record`, 2 `removed_count` and 1 `rejected_count`. The simulation cannot run that release.

With the additions, 207 of the 208 seeds from 3000000 passed. The other found [a bug of the adoption](../bugs/adoption-without-a-cluster-version.md).

After that fix, the 300 seeds from 3001000 passed. The seeds 2001573 and 2001336 passed 50 runs each on the build before all these changes, so their rare failures did not repeat.
