# A file erased riders that it did not list, and skipped some that it did

**Found by** the independent checks of filing, of the clients and of the console.

**Symptom.** The rows under a second header were filed with the keys of the first. `Total,2` erased rider 2. A comma in a cell moved the columns if the last cell was empty. Two ditto marks merged three rows. IDs above the header were taken for a title, and `Column1` for a person.

**Cause.** Each row was checked alone, on the assumption that it belongs to the table of the header.

**Fix.** `tableLayout` checks a row against the header and the rows above it. Another header refuses every row until the first is repeated. A label, the count or the sum marks a footer. A field beyond the header is refused even if it is empty. A quoted cell must not hold lines that look like rows. Text above the header is compared with all values by kind, because random IDs never share a pattern of digits.

**Second attempt.** The independent check of the fix found footers that equal neither the count nor the sum of all accepted rows. Exact counts were the wrong idea: a spreadsheet counts cells, rows or distinct values. Any number up to the row count is now refused if it is shorter than those above it, follows an empty line or lacks their reference. Sums are kept by column and section. `trip.id`, a capitalized word below digits and a title alone in its row also start another table.

**Rejected.** Switching to the second header: its columns may be unknown, and a guess is permanent. Accepting an extra empty field if every row has one: so does a file with `Doe, John` in every row.

**Test.** `TestRowsOutsideTheTableAreRefused`, `TestTitlesOfPastedListsAreRefused`. `TestReadFile` expected a refusal for a repeated header in another spelling, which is now skipped like an exact one.

**Cost.** A file whose rows end in a delimiter needs it in the header too. Each page reads the whole file, and the first version of these checks made that five times slower. With cached column meanings and no regular expression for an ordinary cell, 250,000 rows take 1.2 to 1.4 s, against 1.1 to 1.3 s before (one run each).

`FuzzPagesAgreeWithTheWholeFile` then found that the redaction of a reference depended on whether a refused row was in the same page. It no longer looks at refusals.
