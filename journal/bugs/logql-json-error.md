# `| json` missed an invalid value before a valid member

**Found by** the independent check of queries.

**Symptom.** `{"state":failed,"status":500}` got no `__error__`.

**Cause.** The error of the JSON iterator was read at the end, but its next token clears it.

**Fix.** The first error ends the line and is kept, also in a nested object.

**Test.** `TestCompatibleAPIsFindWhatTheyDisplay/LokiNumbers`.

**Cost.** Members after the error no longer become labels.
