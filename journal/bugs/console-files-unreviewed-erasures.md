# The console filed what was not reviewed, and lost selected identifiers

**Found by** the independent check of the console.

| Symptom | Cause | Fix |
|---|---|---|
| A double click on Review erased. | The second click hit the button that had appeared there. | Every dangerous button ignores a click whose `detail` exceeds 1. Moving the button helps at one window size only. |
| A late answer replaced the review of another rider. | Any answer was shown. | It is shown only while its form is displayed and unchanged. |
| After a lost answer the riders were erased without their devices, which nothing then tied to them. | Two requests. | One request with `additional_subjects`, and one command of the ledger. |
| The retry of one person filed a second erasure. | The key covered the selected identifiers, which the second review cannot offer. | The key covers the typed row. A conflict returns the first erasure, or files a different selection under a key of its own. |
| `Ada's iPhone` could be selected, but not filed. | It passed through the checks for typed values. | Additional subjects skip those. |
| An address in two letter cases gave two erasures. | Duplicates were compared as text. | They are compared by digest. |

**Test.** `TestConsoleFilesOnlyWhatWasReviewed`, with a proxy that holds or cuts an answer, and `TestEqualSubjectsAreDuplicates`. `TestConsoleGivesEvidence` expects 3 erasures for 3 people instead of 4.

**Cost.** The new request field `additional_subjects`.
