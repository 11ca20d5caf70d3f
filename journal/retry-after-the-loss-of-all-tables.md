# A retry after the loss of all idempotency tables

Open. `lost-all-idempotency-directories` fails in 5 of 200 runs of seed 0 at 52f0016, and in 10 of 300 after the first package splits.

In each failure that was read, the batch was acknowledged in the last second before all three collectors lost power and their tables, three offsets before the end that `recover` kept. Its retry got a new position, and its rows were stored twice. A rarer form is a drop count that is too low during the recovery.

| Guess | Failures in 300 runs |
|---|--:|
| Storage pulled the segment from the spill after the tables were lost, so no disk had the record. The checker excuses such positions. | 8 |
| The same for every position that storage lacked at the loss | 8 |

Both were wrong, and neither change of the checker was kept. A storage disk thus had the rows before the loss. One failing run had no pull without idempotency records at all. Still to be checked: whether those rows were in a file that the store had not yet listed, and whether `importFromAnyStorage` accepts one replica's incomplete records while the other has them.
