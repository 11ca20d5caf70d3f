# Open bugs that have no test yet

Independent checks showed these on real processes at c677de3, each at least twice and with a passing control. The causes come from reading. No fix has been tried. Paths are under `internal/`.

| Check | Trigger and result | Cause |
|---|---|---|
| Clients | One client reads a page of 30 MB at 128 KiB/s. All 275 other queries on its node get 503 for 120 s. | Since c0c8bb5 the charge lasts until the answer is sent. `reservation.add` takes the `exceededBy` slot and keeps its charge too. |

Older, and also without a test: keyed digests of downloads stay for ever; discovery reads one copy.

## Attempts at missing links that did not land

- An expired segment was rewritten to hold only its link rows, for a further horizon. `known-issue-link-expires-without-rounds` then passed with a strict assertion, once. The full suites did not run.

## Untried leads

- Slow uploads of two tokens can take 288 MiB of a budget of 256 MiB (`fillsShare`). Four slow uploads hold all `fileSlots`.
- Power loss, `recover` under load, and erasures by session or email have no recorded history.
