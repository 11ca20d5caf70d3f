# The addresses of services kept a rider's linked records

**Found by** the independent check of the clients. The fix for jobs that name riders only by address, 97ee31b, caused it.

**Symptom.** A trace crossed nine services with `team.email` or a database account in their resources. All 19 children stayed after the completion.

**Cause.** Nine certain addresses make a trace shared under that key, and a record with exactly one then stays. Inherited values counted for both.

**Fix.** An address or a name in a resource or a scope is uncertain, unless its key is that of a person. So is one under `team`, `db` and similar words anywhere, and a `noreply` address.

**Rejected.** Ignoring all inherited values: the resource of a phone has its rider's `user.email`.

**Cost.** Such an address no longer keeps a record in an erased trace, even if it is a person's. The change is part of matcher version 3.

**Test.** `TestAccountOfAServiceInAResourceIsUncertain`, `TestDescriptionOrServiceNamesNoOtherRider`.
