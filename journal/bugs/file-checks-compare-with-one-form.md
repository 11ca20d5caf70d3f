# A file erased a driver's number as a rider, and left riders after exit code 0

**Found by** an independent tester (a model), with files as spreadsheets and people save them.

| Symptom | Cause | Fix |
|---|---|---|
| The numbers below `Drivers (week 2)` were filed as `user.id` | Any cell with a digit counted as an identifier, even one that was then refused as text | Text that is refused as a value starts another table, unless it directly follows a row and contains an identifier |
| IDs above a table of addresses were skipped as title rows | They were compared with the forms below the header | Any word that may be an identifier is refused there, under any delimiter, and in a line that is not valid CSV |
| Two ditto marks merged a row with an address into one with an ID | The same comparison | A cell with the delimiters of a whole row and an identifier of any kind is refused |
| Rounded IDs were filed | The check needed four zeros, and one exact number in any column ended it | Each key is judged alone. One suspect suffices if the key has no exact long number. Otherwise the count of suspects must have a Chernoff bound below 0.5%, which also finds the rounding of jq 1.6 |
| `bjÃ¸rn.h` was filed | Only U+FFFD marked a failed conversion | A value whose Windows-1252 or Mac OS Roman bytes are valid UTF-8 is refused, in the API too |
| `="00731"` aborted the file | RFC 4180 forbids the quote | Such cells are quoted before parsing |
| A misspelled `--column` skipped the riders under `--ignore-other-columns` | Nothing checked that the column exists | It is an error |
| The pasted row `1<tab>48213011` erased rider 1. `r-1000101user.id`, `rider_id=48213007` and `r-1000050…` were filed | No check knew these forms | They are refused |

**Rejected.** `LazyQuotes`: it would also accept the unpaired quotes that merge rows. Repairing misdecoded text: the telemetry may hold the same mistake, and a tombstone is permanent. Refusing every row above the header: exports with titles are common and unambiguous.

**Tests.** `ambiguity_test.go` in `internal/interfaces/erasurefile`. `TestReadFile` accepted a 19-digit number with four zeros beside one exact number. That has a probability of 0.02% and is now refused, so the case has 17 digits.

**Cost.** A single real 16-digit ID that ends in 0 needs `literal`. So do one in 100 of 17 digits. A title row such as `Exported by,ops@example.com` is refused with its line, and the table is filed.
