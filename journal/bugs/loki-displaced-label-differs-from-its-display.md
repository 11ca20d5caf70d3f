# A LogQL filter on a label with `_extracted` differed from its display

**Found by** an independent tester (a model), on real processes. It filtered random logs by each displayed label and value, and by the absence of each label. After [the earlier fix](loki-filter-misses-a-displayed-label.md), 22 of 972 and 19 of 999 filters disagreed with the display.

| Symptom | Cause | Fix |
|---|---|---|
| A record repeats `service.name` of its resource, or its trace ID. `service_name_extracted=""` omits the line, which has no such label | Only the display left out an equal value. Filters, groups and listings had it | The display has it too, as the manual says |
| `host.name` and `host_name`, or a repeated key, are displaced. The displayed value is not found | The filter read a path, which gives an array of all values | A log label reads the first. Before finalization, a probe refuses a line that can have several |
| A record has `zone` and `zone_extracted`, and `zone` is displaced | The display preferred the first, and the filter the second | The attribute with that name counts in both |

Leaving an equal value out of the filter was rejected by reading: the replicas have no comparison of two keys.

**Test.** `TestDisplacedLabelHasItsDisplayedValue` failed for each row before the fix.

**Cost.** Such lines display one more label. Before finalization, a query with `_extracted` scans once more, and gets the 409 if that attribute is an array with several elements.
