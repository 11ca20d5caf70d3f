# The console drew wrong bars for irregular series

**Found by** an independent tester (a model), in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| 1,055 for 115: a counter without start times restarts within a bar | A bucket has only its least and greatest value. The check for a restart compared those with the previous bucket, and so missed one that had none or stayed above it | Series without start times are read point by point |
| A mean of 49 for -3 | A falling histogram sum was taken for a restart | Only the count decides that. Unless every `min` is at least 0, the sums are read point by point |
| A zoom gives an empty chart | The previous point was outside the range | It is looked up, back to 10 minutes before the range that the zooms started from |
| 1,030 for 20 after a `NO_RECORDED_VALUE` point | The flag was ignored | Every chart filters it out, and the list of records names it |
| A first bar of 1,000,000 | A start time in the range was taken for a start at zero, also where it equals the time of the point | A further count finds those points |

The same mistake elsewhere: histogram points without a sum added to the divisor of the mean.

| Option | Verdict |
|---|---|
| Always read each point | 100,000 groups are about 400 series for an hour at 15 s, and 17 for a day. Buckets allow 1,000 in any range. |
| The first and last value of a group, as statistics of `/count` | A new feature, and it still misses a restart within a bucket. |
| A fixed lookback for a zoom | A series that is sent every 15 minutes, or whose first point follows its start by that much, still zooms to nothing. |
| **Buckets where no value can fall, else points, else buckets with a label** | Chosen. |

**A mistake of the first fix.** The read of the points allowed a partial response, like every count of the console. On a busy host it passed the 5 s of that in 1 of 8 runs, and an empty chart replaced the complete buckets. It is now complete or fails.

**Cost.** A cumulative chart takes two to five more counts, and one more for each bar in which a series starts. One that needs points downloads up to 100,000 groups.

**What no reader can see.** A counter without start times that restarts and passes its last value before the next point.

**Tests.** `TestConsoleChartsOfIrregularSeries`, `TestConsoleLabelsAChartWithTooManyPointsAsAnEstimate`, and with the Go SDK `TestConsoleChartsFollowAnSDKThroughARestartAndAZoom`.
