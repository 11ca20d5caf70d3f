# `--include-related` needs a declaration

**Problem.** A driver's app writes its `device.id` beside the passenger's `user.id`. With `driver=true`, `is_driver_app=true` or `app.mode=captain`, erasing the passenger with `--include-related` removed 50 of the driver's 50 spans, and dropped every later one. [Three earlier fixes](../bugs/driver-under-the-key-of-a-program.md) extended lists of words, and each moved the error.

| Option | Result |
|---|---|
| More words | Nothing in a record has to name the role. `captain` is in no list, and `sqlite3` looks like a driver's ID. |
| Declare the services of drivers | A new or renamed service is unsafe until someone notices. |
| Put rider services into the matching rules | Rules are permanent and start a backfill. A wrong declaration must be revocable, and changes no stored record. |
| Declare rider services in the control group (chosen) | A missing or misspelt name only leaves an identifier out, and the command prints it. |

The word lists stay as vetoes, so a wrong declaration is no worse than before. The declaration gates `sharing: none` on the server, which makes the console and existing API clients safe too.

- The tying record must be of a declared service, but other records need not be: baggage carries a rider's device into every backend.
- A `user.id` that is inferred from an address needs a declared tie too, because the verdicts of the other identifiers rest on it.
- Backups omit the declarations. A restore of an older backup would otherwise bring back a revoked one, whereas a missing one makes the command fail with an explanation.
- `DELETE` is idempotent, because a retry after a lost response must not fail. The command checks the list first, so that a misspelt revocation is an error.

## The form and pasted lists

- The erase button worked before the counts and the other identifiers had arrived. It now waits for them, or for their failure, since a token without the scope `query` must still be able to file.
- `Rider ID` above a pasted list was a refused row. Skipping any first line without a digit was rejected: under `Driver ID`, the numbers would erase riders. A title counts only if it names the selected key. `ID` and `Rider` do not count beside another identifier, where they can be a row number and a name. `erase --file` has no selected key, so it names the column and asks for `--key`.
- One rider under two references stays two erasures, because each case needs its receipt. Only the totals count the person once. A shared device or name does not make two rows one person.
