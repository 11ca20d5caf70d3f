# The key `name` missed structured bodies and scope attributes

**Found by** the independent check of the core.

**Symptom.** `name=checkout` did not count a log record with the body `{"name": "checkout"}` and no event name, and its group was null.

**Cause.** An absent event name yielded only to the attributes of the record and the resource.

**Fix.** It yields to every source that another key has.

**Cost.** A query of logs by `name` reads the columns that one by an attribute does.

**Test.** `TestNameOfALogWithoutAnEventNameReachesNestedValues`.
