# A number that an underscore joins to "user" survives

**Found by** the manual, which stated it as a limit, and reproduced by the independent check of filing and matching. It is open, and that script fails in this one of its five cases.

**Symptom.** Erasing `user.id=48213007` keeps `joined channel user_48213007`.

**Why no default can fix it.** `user_48213007` is itself a distinctive value, and services generate user names of that form with unrelated digits. Take two clusters with this record and the same rules. In one it is the channel of rider 48213007, and in the other that of the person named `user_48213007`. The matcher sees the same bytes, so it either keeps the first rider's record or removes that of someone else, permanently.

**The attempt.** The narrowest rule took two lines in `readOwner`: `user_` or `user-` and at least 5 digits, as a whole word that is not the value of another key. It matched the record, and every other test of the matcher passed, with 10,000 near-miss seeds. That showed only that no near miss was a second rider with the ID `user_48213007`. Erasing that rider must remove `joined channel user_48213007`, because a distinctive value needs no key. So the record is theirs, and the rule removes it for rider 48213007. The rule was undone.

**What works.** In a trace that names the rider, [the record goes](variants-of-an-erased-id.md). Elsewhere only the operator knows the convention: `tombline rules add --after user.id=user_` describes it, and applies to earlier erasures.

**Test.** `TestNumberThatAnUnderscoreJoinsToItsOwner`, an expected failure. It first asserts that the same bytes match the other rider.

**Later.** The open cases are now [mentions](../decisions/mentions-in-text.md), and `level_test.go` replaces their expected failures.
