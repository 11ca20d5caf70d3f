# Trace IDs in other forms

**Problem.** `logs.proto` says that a receiver should assume no trace for an invalid trace ID. Release 0.3.0 rejected such a record, so a log with an 8-byte ID was lost, and the ID was then [dropped instead](ignored-input.md). That made a worse fault: `protojson` writes IDs in base64, so all logs of such a sender were stored outside their traces, where the erasure of the trace missed them. Following the specification was the wrong guess, because it does not consider erasure.

| Option | Result |
|---|---|
| Reject every invalid ID again | Safe, but loses the logs of 64-bit tracers and of loggers that write `none`. |
| Convert the IDs of log records only | The same sender's spans would be rejected, and with them the record that names the rider. Its logs would again have no link. |
| Convert unambiguous forms for all records, drop placeholders, reject the rest | Chosen; [the forms](../../docs/reference/records.md#limits). |

The forms cannot be confused by their lengths, with two exceptions. 22 hex digits are also base64 without padding, and are rejected. 24 bytes are either base64 with `==`, or 32 hex digits that a converter has decoded as base64; random bytes have the second form with a probability of (22/64)³², about 10⁻¹⁵.

Hex with fewer digits is rejected: it can lack its leading zeros or its end. An 8-byte ID can also be the lower half of a 16-byte one, which no rule can tell. It links with the other records that have the same 8 bytes.
