# A second member of a oneof dropped the first without a word

**Found by** the independent check of edge cases.

**Symptom.** A JSON metric with five gauge points and `"sum": {}` got 200, and nothing was stored or counted.

**Cause.** JSON is converted to protobuf, where the last member of a oneof wins.

**Fix.** In JSON, a metric type without points overrides nothing. In both encodings the points of an overridden type are counted as rejected.

**Sibling.** The same happened to values: `{"stringValue": "r-1", "intValue": 0}` was stored as 0, and `asDouble` lost to `"asInt": "0"`. A zero member now overrides nothing, and two members that are not zero reject the record.

**Tests.** `TestEmptyJSONMemberOfAOneofOverridesNothing`, `TestTwoJSONValuesOfAOneofRejectTheirRecord`, `TestPointsOfAnOverriddenMetricTypeAreCounted`; `FuzzParse` ran for 20 s.

**Cost.** None.

**Missed at first.** The independent check of this change found `{"asInt": 1e20, "asDouble": 0}` stored as 0: a member that is converted to another was not taken for a value.
