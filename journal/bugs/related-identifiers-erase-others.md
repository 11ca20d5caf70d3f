# Related identifiers erased other people

**Found by** the independent checks of filing and of the console.

**Symptom.** `--include-related` and the console offered a driver's phone, the session of a rider who opened a referral link, the account that invited an address, and `driver.email` as "with nobody else". Their records were removed and are dropped for ever.

**Cause.** An identifier was unshared unless something spoke against it. The search for someone else skipped the matching records and ignored other parties. Any match counted as the person's own record, and any prefix of an attribute key was cut off.

**Fix.** The default is `unknown`. Each record gets a verdict from the matcher's named subjects and `PreventsLink`, and `none` needs one record that has both identifiers in direct attributes and refers to nobody else. A prefix is direct only if all its words are known to name the person or a carrier.

**Rejected.** Flagging every identifier that occurs beside a driver: a rider's phone reports its driver on every trip, so nothing would be left to offer. Such a record is neutral. Relying on `other_party_keys` alone: it is empty by default, so a key such as `driver.id` casts doubt without a rule. A list of forbidden prefixes alone: the next role name would pass.

**Second attempt.** The independent check of the fix still erased a driver's phone and a family's tablet. The first fix looked for another party only in the attributes of the record and its resource, and for a second person only under `user.id` and the typed keys. Another party now counts in events, links, the scope and text, and under any key with a word such as `driver`. An address or a name that no record ties to the person casts doubt, as do two of them, and an account in the resource is no evidence for one in the record.

**Limit.** A driver's app that writes only the passenger's `user.id`, under a neutral service name, looks exactly like the passenger's app until it names a second rider.

**Test.** `TestRelatedIdentifiersAreUnsharedOnlyOnEvidence`, `TestConsoleFilesOnlyWhatWasReviewed`. The kiosk of `TestEvidenceOfErasures` named its other rider as `user_id=someone`, which is now `unknown`; it has a real ID.

**Cost.** The dry run reads the matching records instead of grouping them, twice for a request without a `user.id`. A person who is named only in text gets no `none`. The answer has the new field `attribute`.
