# A number that an underscore joins to "user" survives

**Found by** the manual, which stated it as a limit, and reproduced by the independent check of filing and matching (`kb4_numeric_id_survives`). It is open, and that script fails in this one of its five cases.

**Symptom.** Erasing `user.id=48213007` keeps `joined channel user_48213007`.

**Why no default can fix it.** `user_48213007` is itself a distinctive value, and services generate user names of that form with unrelated digits. Take two clusters with this record and the same rules. In one it is the channel of rider 48213007, and in the other that of the person named `user_48213007`. The matcher sees the same bytes, so it either keeps the first rider's record or removes that of someone else, permanently.

Excluding the value of a subject key, as in `user.name=user_48213007`, does not help: the same name occurs without its key, which is why distinctive values match there.

**What works.** Only the operator knows the convention: `tombline rules add --after user.id=user_` describes it, and applies to earlier erasures.

**Test.** `TestNumberThatAnUnderscoreJoinsToItsOwner`, an expected failure.
