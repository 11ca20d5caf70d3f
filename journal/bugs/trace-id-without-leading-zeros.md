# A log whose trace ID lacks its leading zeros outlives the erasure

**Found by** an independent tester (a model), on real processes and without a fault.

**Symptom.** A log has its trace ID in the attribute or the JSON field `trace_id`, as `hex()` of Python or `%x` writes it. One ID in 16 then has 31 digits. Such a log got no trace and no error, and kept the rider's address after `completed`: 2 of 32 in the tester's script. The others went, so a spot check passes.

**Cause.** `decodeIDText` takes exactly 16 or 32 hex digits.

**Fix.** `decodeHexNumber` pads 12 to 15 or 25 to 31 digits. It is part of matcher version 5, so the scan of the upgrade reaches stored logs.

| Option | Why not |
|---|---|
| Also in the field of OTLP | That record is rejected and counted today. A cut ID would be stored silently, in another trace. |
| Every length | 17 to 20 digits are decimal IDs and nanoseconds, 24 an ObjectId, and short ones abbreviations or counters. None is the ID of a span. |
| Also without a letter or `0x` | 13 digits are milliseconds. Logs of different riders would share a trace. |

By arithmetic, about 1 in 18,000 unpadded IDs of 64 bits is still missed, and 1 in 34 million of 128 bits. Those bytes can equally be a decimal number.

**Tests.** `TestTraceIDInTextMayLackItsLeadingZeros` failed before the fix. `FuzzTraceIDInText` compares each form with the padded one.

**Cost.** Only a value under that key that is no other form of an ID takes the new path. It was not timed.
