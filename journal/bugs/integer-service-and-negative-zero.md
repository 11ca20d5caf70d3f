# Jaeger found no trace of an integer service, and a count separated -0 from 0

**Found by** an independent tester (a model), as leads. Both were reproduced.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Jaeger listed the service `4711`, with no operations and no traces | The filter compares texts, but was sent to the service index, which knows only strings | It takes the path of LogQL's `service_name`, which scans a segment that has another type | `TestCompatibleAPIsFindWhatTheyDisplay/JaegerIntegerService` |
| `group_by` returned the groups `-0` and `0`, although `eq 0` matches both | A group key is the text of its value | A zero is grouped as `0`. Labels keep their text, by which their filters compare | `TestNegativeZeroIsInTheGroupOfZero` |

**Cost.** Over 30,000 spans, a search by service took 15 and 14 ms of CPU before and after, and the operations 12 and 14 ms. A replica of 0.4.0 keeps both faults until it is upgraded.
