# Jaeger displayed tags that a search did not find

**Found by** the independent check of queries.

**Symptom.** A search missed an attribute `error=true` or `span.kind`, an array by its displayed text, and a process tag or log field whose key the span also has.

**Cause.** A native key has one value, that of its first source, and the search used that. Jaeger displays every source. Three tags were taken only for fields.

**Fix.** A tag filter passes if any source has the value, duplicates included, and an array also matches by its JSON. `error`, `span.kind` and `otel.status_code` match the field or the attribute, so an unknown value is no longer a 400.

**Test.** `TestCompatibleAPIsFindWhatTheyDisplay/JaegerTags` searches each tag that the API displays.

**Cost.** A tag search also reads the events of spans whose resource has the key. `error=true` reads the attributes, and no longer skips pages by their status. Not measured.
