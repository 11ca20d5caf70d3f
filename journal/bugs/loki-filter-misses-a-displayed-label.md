# A LogQL filter missed a label that its line displays

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| The resource has an empty `deployment.environment`. The value of the record is displayed as `deployment_environment_extracted`, and a filter on that label finds nothing | The display displaces by presence, and the filter did by a value | The filter also displaces if the plain label is empty beside the attribute |
| An attribute `severity_number` is displayed, and its filter finds nothing | The filter read the field of the record | The attribute comes first, as for `event_name` |

Ignoring an empty resource attribute was rejected by reading: the replicas of 0.4.0 let it win, so a mixed cluster would need a probe for every label.

**Test.** `TestFilterFindsEachDisplayedAttribute`.

**Cost.** A filter on `severity_number` reads the attributes too, and one on a label with `_extracted` looks the attribute up once more. Neither was measured. Only the keys that the coordinator sends change.
