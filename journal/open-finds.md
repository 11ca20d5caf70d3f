# Open bugs that have no test yet

Independent checks showed these on real processes at c677de3, each at least twice and with a passing control. The causes come from reading. No fix has been tried. Paths are under `internal/`.

| Check | Trigger and result | Cause |
|---|---|---|

Older, and also without a test: keyed digests of downloads stay for ever; discovery reads one copy.

## Attempts at missing links that did not land

- An expired segment was rewritten to hold only its link rows, for a further horizon. `known-issue-link-expires-without-rounds` then passed with a strict assertion, once. The full suites did not run.

## Untried leads

- Power loss, `recover` under load, and erasures by session or email have no recorded history.
