# Arrays, CSV fields and span events were built before they were counted

**Found by** an independent tester (a model).

| Request | Peak before | After |
|---|--:|--:|
| Two erasure batches of 5.5 million `{}` | 1,557 MiB, and 9 s until the 400 | 15 MiB |
| Two erasure files with 15 million commas in a line | 1,465 MiB | 189 MiB |
| The Jaeger form of a span with 7 million empty events | 1,576 MiB | 308 MiB |

**Cause.** Budgets counted bytes, but one or two bytes become an element of 40 to 130. The limits on counts applied to the decoded value.

**Fix.** `DecodeJSON` counts elements and members as it reads, for every route, and charges them to the budget of bodies. It discards the rest of a refused body: without that, the first version gave a client that was still sending a reset instead of the 400. The reader of files counts the separators of a row below the CSV parser, so a row that spans lines counts too, and it counts the subjects of the file. JSON Lines had the same fault. The Jaeger API writes each tag, log and reference by itself.

**Rejected.** A limit on the events of a span: such spans are stored already, and the other APIs return them.

**Cost.** New limits, far above those on the decoded requests, except one: a file has at most a million subjects, 4 in each of its 250,000 rows.

**Tests.** `TestExpandingRequestsStayWithinTheMemoryCap`, `TestSpanWithMillionsOfEventsStaysWithinTheMemoryCap`, `TestDecodeJSONRefusesManyValuesBeforeItDecodesThem`, `TestFileWithTooManyFieldsIsRefused`, `FuzzJSONCounter`.
