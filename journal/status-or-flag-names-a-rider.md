# A status or a flag counts as another rider (open)

**Found by** the work on [values that identify nobody](values-that-identify-nobody.md), which left these two forms.

**Symptom.** A record with `user_id: 404 Not Found` or `has_user_id=1` stays in the trace of an erased rider, with whatever else it holds.

**Cause.** The matcher takes both numbers for certain values of `user.id`, and a certain value keeps its record from every link. It does not look at the words after a number, and it accepts any prefix before a key, as `current_user_id=1` needs.

**Why it is open.** No fix was attempted. `user_id: 404 logged in` names a rider, so a fix needs lists of status phrases and of flag prefixes that make the value uncertain. A wrong entry removes other riders' records, and a change of the classes needs an independent check and, once released, a matcher version.

**Test.** `TestStatusOrFlagNamesNoOtherRider`, an expected failure for each form.
