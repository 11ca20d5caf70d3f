# The digest of an erased value under a key that is merged later

**Problem.** Erase `user.id=N`, then merge `passenger.number` into `user.id`. Link rows and owners can hold the digest of `passenger.number=N`. While the record with that value is stored, the backfill matches it and its derived link releases the digest. If the record went before the merge, as when it also named another erased rider, the digest stays.

**Why no node can know.** A digest is SipHash of the value under a key that HMAC derives from the subject key. The ledger has `H(user.id, N)`, the link row has `H(passenger.number, N)`, and the two are independent without N. N was in two places: the request, which became a digest on the node that received it (I10), and the record, which is removed. So the digest looks like that of any other passenger, whose link must stay.

| Option | Why not |
|---|---|
| Keep the value of each erasure, encrypted, for later merges | The ledger would hold every erased ID for ever. |
| File each value under all keys in advance | `driver.id=N` is another person unless merged, and later keys are unknown. The unused digests would also relate the two for anyone with the ledger. |
| Digest without the key | It changes a stored format whose tombstones cannot be recomputed. |
| Enumerate the IDs at the merge | It works only for short numbers, and builds the reversal that the digest prevents. |
| Drop the links of removed records at a merge | Those of other passengers go too, against I13. |

**Decision.** The limit is stated in `docs/guarantees.md`. The digest is in no response and expires with its rows. Filing the subject again supplies N and removes it. `TestKeyMergeKeepsTheDigestOfARemovedRecordUntilASecondErasure` asserts both.
