# An erasure file refused exact Snowflake IDs as rounded

**Found by** an independent tester (a model). 0.4.0 accepted the files.

**Symptom.** Of 500 exact IDs with 18 and 19 digits, 35 and 22 were refused.

**Cause.** The test for rounding assumed uniform last digits. The low 12 bits of a Snowflake ID are mostly 0, and a multiple of 16 ends in four zeros 16 times as often.

**Fix.** The expected number of suspects is also estimated for 1 to 4 zero bits, from the share of the other numbers that have them. The highest estimate counts.

**Rejected.** Weighting the suspects by their own zero bits: every rounded number has them, so a short file would pass.

**Cost.** Among such IDs, it takes more rounded ones until they are refused.

**Test.** `TestIdentifiersWithConstantLowBitsAreNotTakenForRounded`.
