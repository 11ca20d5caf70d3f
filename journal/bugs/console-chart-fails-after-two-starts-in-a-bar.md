# A chart failed when two series started far apart within one bar

**Found by** an independent tester (a model), by reading [the fix for irregular series](console-draws-irregular-series-wrongly.md), and shown in Chromium.

**Symptom.** "The metric has too many cumulative series for one chart", for two series. In a chart of a week, two deployments within two hours are enough for about 200 series at 15 s.

**Cause.** The search for a data point at its start time grouped every point between the first and the last start of a bar, and exceeded 100,000 groups.

**Fix.** It selects only points whose time is one of those start times.

**Cost.** One count for each 64 start times of a bar instead of one for each bar.

**Test.** `TestConsoleChartsSeriesThatStartInOneBar`.
