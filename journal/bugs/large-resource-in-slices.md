# A large resource was copied into the slices for each row

**Found by** the independent check of clients.

**Symptom.** One acknowledged request of 0.8 MB, 8,000 spans under a resource of 134 KB, took a storage node past 1 GiB at every round.

**Cause.** A value above 4 KiB is in no dictionary, so the splitter wrote it into the block of each row. A round that exceeds its limit is repeated with fewer offsets, but the smallest cannot divide a batch and ignores the limit.

**Fix.** From its second row on, such a value joins the symbols of the slices, which are sent once. The peak in the reproduction fell to 43 MiB.

**Wrong guess.** That all repeated values could be shared. A builder holds the symbols of every source uncompressed, and a fleet of Java services has gigabytes of distinct resources. So a source shares at most 1/48 of its weight limit, and only the smallest round shares without a limit: its distinct values are bounded by its batches. A first version with a fixed 4 MiB ignored the node's memory, which `TestRoundShrinksUntilItsSlicesFit` showed.

**Test.** `TestSlicesHoldALargeSharedValueOnce`: 32.7 MB of slices before, under 3.5 MB after.

**Cost.** One hash of the value for each row, in place of one compression. The stream has the same format.
