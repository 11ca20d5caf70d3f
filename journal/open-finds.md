# Open bugs that have no test yet

Independent checks showed these on real processes at c677de3, each at least twice and with a passing control. The causes come from reading. No fix has been tried. Paths are under `internal/`.

| Check | Trigger and result | Cause |
|---|---|---|

## Untried leads

- Power loss, `recover` under load, and erasures by session or email have no recorded history.
