# `--include-related` erased a driver who was named under a key such as `vehicle.telemetry`

**Found by** the independent check of earlier fixes.

**Symptom.** Three phones wrote a passenger's `user.id`, and `driver_id=d-7` in `vehicle.telemetry`, `trip.process.payload` or `exception.stacktrace`. All three were erased with the passenger. The same check erased a phone with `is_driver=true`, and rider 6 for the footer `Cells,6`.

**Cause.** [An earlier fix](driver-in-nested-text.md) skipped every text whose key had a word for a program, because class paths name database drivers. A boolean had no text, and a row with text had the smaller [bound of a count](footer-counts-the-header.md).

**Fix.** Only stack traces and the namespaces `process` and `telemetry` describe a program. A key such as `driver_id` counts there too, and the first line of a stack trace is ordinary text. A true flag counts as a driver. A word without digits below references with digits may be the label of a footer.

**Second attempt.** The next check found that Python has the message in the last line, and that `"true"`, `{"driver":"d-7"}` and JSON as an array of bytes were missed. All count now.

**Third attempt.** `driver_arrived=true` then kept the rider's own phone out of `--include-related`. Only a flag such as `is_driver` counts now. The fifth case of that script still fails: `{"driver":"sqlite3"}` has the form of a driver's ID, and doubt is `unknown`, which the command prints. Skipping a word with one final digit was rejected, because it would erase the phone of driver `ola2`. `TestDatabaseDriverWithADigitIsNoPerson` is the expected failure.

**Cost.** More identifiers are `unknown`, and the search reads class paths.

**Tests.** `TestRelatedIdentifiersAreUnsharedOnlyOnEvidence`, `TestRowsOutsideTheTableAreRefused`.
