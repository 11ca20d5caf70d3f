# Labels from maps and small doubles differed from those of Prometheus

**Found by** the independent check of queries.

**Symptom.** A map attribute with its keys in two orders made two series, and 1e-7 became `1e-07`.

**Cause.** Labels had the text of native filters. Prometheus takes `AsString` of the Collector's `pdata`, which writes doubles, arrays and maps as `encoding/json` does without HTML escapes.

**Fix.** Labels do the same. A matcher on such a text is not pushed down to the engine, which sees the other text. A NaN inside a map stays as a string, where `pdata` gives an empty label.

**Test.** `TestCompatibleAPIsFindWhatTheyDisplay/LabelText`.

**Cost.** Such labels change their text. A selector on one reads more points.
