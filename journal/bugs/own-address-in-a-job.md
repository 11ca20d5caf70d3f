# A failed attempt to erase the rider's own address in a job of addresses

**Found by** the work on [jobs that name riders by email](job-that-names-riders-by-email.md), whose fix caused it.

**Symptom.** A trace has ten addresses, a record `user.id=r-1 user.email=ada@example.com`, and one with only that address. The last stays after the erasure of `r-1`.

**Cause.** A link row lists the values of a trace, and not which of them one record had together.

**The attempt**, of about 700 lines. A store that removed a record with one ID and one address derived that pair, and a leader that dropped one sent it with its markers. The link tombstone of the trace carried the pair, and kept no record with that address. Two guards were to protect others: keys such as `invitee.email` gave no pair, and an ID with several addresses in the trace had none. It passed its tests, two fault scenarios and 60 seeds.

**Counterexample.** A review by a model that had not written it ran a refund job on three processes: 20 riders, each with three records that have only their address, and the operator `op-1`, who is erased. Two runs gave the same counts.

| Further records of the job | Should stay | Without the attempt | With it |
|---|---|---|---|
| `user.id=op-1` | 60 | 60 | 60 |
| `op-1` with their own address, and that address alone | 60 | **61** | 60 |
| `refund failed user.id=op-1 user.email=rider0@example.com` | 60 | 60 | **57** |
| The same with `customer_email` | 60 | 60 | **57** |
| Such a line for each rider | 60 | 60 | 60 |
| Those lines one by one after the erasure | 60 | 60 | **57** |
| The second and the third row together | 60 | **61** | **61** |

So it removes acknowledged records of a rider whom nobody asked to erase, and the result depends on the order of arrival.

**No guard can prevent that.** Give `rider0` one record, and exchange the names `rider0` and `op`: the third row then has the input of the second, and the opposite answer. If no record has both the ID and the address, exchanging any two addresses does the same. Only the requester knows whose address it is.

**Decision.** The attempt is not merged, so it costs nothing. A record that stays goes with a request that names the address, which `--include-related` finds from the same pair. A record that is wrongly removed cannot return.

**Tests.** `TestErasureRemovesTheOwnAddressInAJobOfAddresses` is the expected failure. `TestErasureOfAnOperatorKeepsTheRiderBesideTheirID` is the counterexample.
