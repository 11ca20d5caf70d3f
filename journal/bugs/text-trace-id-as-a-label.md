# A trace ID from text changed the labels of LogQL

**How it showed.** `TestCompatibleAPIs/LokiPipelines` failed once ingest [read trace IDs from text](trace-id-in-text.md). A JSON line got the structured metadata `trace_id`, so `| json` gave `trace_id_extracted`, and Loki gives `trace_id`.

**Cause.** A stored record did not show whether its sender had set the field.

**Fix.** Such a log record has a marker as its parent span ID, which every format already stores and no log record uses. The label omits its ID, and the query API keeps it. Comparing the ID with the text at each read lost: a Collector's `trace_parser` sets the field from that same text, and Loki then has the label.

**Test.** That test, with a further filter, and the tests of the upgrade scan for the marker in results.

**Cost.** A filter or group by that label also decodes the span IDs. Not measured.
