# The trips under `tripsByUserId` counted as riders

**Found by** the independent check of the clients, with the Node.js SDK and a GraphQL server.

**Symptom.** A logged response with one trip stayed in an erased trace, and with ten trips the whole trace stayed as shared. Erasing the rider who had the number of a trip removed another rider's spans.

**Cause.** A key matches at the end of a longer one, and `id` is a field that wraps a value.

**Fix.** The words before the key decide. After `by`, `for`, `of` or `per`, the key is a lookup, unless a participle or a word for a person precedes that: `createdByUser` and `userByUserId` do hold a person. Objects in a list or with a type are then results and do not match. A bare object may be the logged argument, so it matches but neither links nor keeps.

**Second attempt.** The independent check of the fix showed that `bookingForUser=Rider(id=48213007)` no longer matched. A type that names a person is no result.

**Rejected.** No match after `by` at all: `findByUserId: 48213007` is the rider.

**Cost.** The change is part of matcher version 3. Its time was not measured apart.

**Test.** `TestResultOfALookupIsNoUser`.
