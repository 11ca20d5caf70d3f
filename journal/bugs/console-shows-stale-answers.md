# The console showed wrong or stale answers

**Found by** the independent check of the console.

| Symptom | Cause | Fix |
|---|---|---|
| A blocked erasure was looked up as a green "erased", with a receipt. | `is_erased` means filed. | The page and `erase lookup` say "not completed" until an erasure is. |
| The previous person's answer appeared under a new identifier. | An edit cleared the result, but not the request in flight. | An edit discards it. |
| The list stopped updating after a corrected filter. | Any 4xx ended a poll, and the next success cleared its message. | Only 401 and 403 end it. |
| Two groups each showed the errors of both. | A long integer was decoded as a string, and so equalled that string. | It has a type of its own, and a string with the same text is quoted. |
| Selecting an array found nothing. | `eq` compares elements. | One filter for each element. Records with further elements match too. |
| `severityText: ERROR` without a number was no error. | Only the number was read. | The text counts if there is no number. Deriving a number at ingest would change stored records. |
| "Back to the search" opened the logs. | It took the last search. | The history entry of a trace keeps its search. |
| "Follow the erasures" hid them. | The list kept its filter. | The link resets it. |
| Four causes of blockers had no text. | | Added. |

A dead controller leader shown as `recovering` is in health-after-election.md.

**Test.** `TestConsoleShowsCurrentAnswers`.

**Cost.** A search of logs makes up to two more counts, which read the severity text of records without a number.
