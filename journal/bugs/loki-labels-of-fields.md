# Loki's `labels` omitted displayed metadata

**Found by** the independent check of queries.

**Symptom.** The listing lacked `trace_id`, `span_id`, `severity_text`, `event_name` and the `_extracted` labels that its lines display.

**Cause.** It listed attribute keys, and added only `detected_level`.

**Fix.** A count that groups by the presence of each candidate tells which of those labels a selected record has. Listing all candidates was rejected: it would offer labels without a value.

**Test.** `TestCompatibleAPIsFindWhatTheyDisplay/LokiLabels`. `TestCompatibleAPIs/Loki` expected the short list, and now expects two more labels.

**Cost.** The listing reads its range twice, or once more for each 16 further candidates.
