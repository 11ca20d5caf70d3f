# Two forms of a rejected record linked nothing

**Found by** an independent tester (a model), on real processes: 2 of 41 rejected forms left the address of the trace after `completed`.

| JSON | Cause | Fix |
|---|---|---|
| `{"stringValue": ID, "boolValue": true}` | The [row of a rejected record](rejected-record-left-its-trace.md) kept the last member of a oneof, as protobuf does. | It keeps all members that are not zero, as an array. |
| `resource` is the bare list of its attributes | The text of a value of the wrong type went to the attributes or the value of its message, and a resource group has neither. | It goes to the attributes of the resource. |

The same mistakes hid a `scope` of the wrong type, a status message of the wrong type, and a member of the wrong type beside an empty one.

An array is no trace ID, and a rejected record must not join a trace that it would not have if it were stored. So the trace is resolved first, from one member of each value: its string, or else its last. `ConvertJSON` is unchanged, and so are the digests of requests.

**Tests.** Nine of the twelve new cases of `TestRejectedRecordLinksItsTrace` failed before. `TestRejectedRecordLinksNoOtherTrace` checks that the text stays within its group. `FuzzRejectedRecord` has these forms.

**Cost.** The attributes and the body of a rejected record with a trace are encoded twice. None without a rejection.
