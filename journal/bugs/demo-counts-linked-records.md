# The demo did not expect linked records to go

**Found by** the independent check of the README (`demo_fails`).

**Symptom.** `tombline dev --demo` waited two minutes at its last step, printed "queries find 19973 records and 0 of the rider, expected 19983", and stopped the cluster.

**Cause.** The demo expected an erasure to remove only the records that name the rider. Since erasures take whole traces, it also removes the records of those traces that name nobody. The system was right, and no test ran the demo.

**Fix.** The demo counts the batches that it sends with `workload.Tally`, as the load tools do, and prints the number of linked records. The expected count comes from the generator, not from a query or the receipt.

**Test.** `TestReadmeCommandsWork` takes the commands from the README and runs them, with its own directory, ports and `GOPATH`. Without the fix it failed after 129 s with the message above.

**Cost.** None.
