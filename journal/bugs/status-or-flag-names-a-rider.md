# A status or a flag counted as another rider

**Found by** the work on [values that identify nobody](../decisions/values-that-identify-nobody.md), which left these two forms.

**Symptom.** A record with `user_id: 404 Not Found` or `has_user_id=1` stayed in the trace of an erased rider, with whatever else it held. So did their siblings: `hasUserId="Y"`, `distinct_user_id=12` and `user_id: 14 UNAVAILABLE`.

**Cause.** The class of a value depended on the value alone. The matcher read neither the words after a number nor those before the key.

**Fix.** A number is uncertain before the name of that same HTTP or gRPC code, and under an aggregate such as `count_user_id`. `1`, `yes` and their like name nobody under a predicate such as `has_user_id`. All of them still match.

| Option | Verdict |
|---|---|
| Every number of up to 3 digits is uncertain | The first 999 riders would lose their records in pooled rides. |
| A list of status phrases after any number | `user_id=7 not found` is about rider 7. The code must fit its phrase. |
| A flag is uncertain | An uncertain value links, so erasing rider 1 would remove every trace with the flag. Only prefixes that can also precede an ID, such as `missing_`, got that class. |

**Test.** `TestStatusOrFlagNamesNoOtherRider`; 26 of its forms failed before.

**Cost.** `user_id=404 not found` no longer keeps a record of rider 404 in the trace of an erased rider. The lists are English and cannot be complete.
