# The console misstated a drop, the stored bytes and a killed node

**Found by** an independent tester (a model), in Chromium.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The drop of `quiet ` is listed, and the service is still stored | The API took any name, and a page shows no trailing space | The API refuses a name that starts or ends with a space or an invisible character, so the console and the command do too. A service that has such a name is dropped by its digest | `TestConsoleAndCommandRefuseToDropANameWithATrailingSpace` |
| The bytes under "Stored records" include dropped ones | They are the size of the accepted requests. No node knows the size of the stored part of a request | They are shown under "Accepted requests" | `TestConsoleCountsNoDroppedBytesAsStored` |
| A killed controller leader "is starting", and "Nothing needs to be done" | Its successor cannot tell a dead node from one that has yet to report. The blocker had no action, and the console chose the harmless reading | The blocker has an action, so the page warns, and says that the node may be down | `TestConsoleCallsNoKilledNodeStarting` |

Trimming the name was rejected: it would drop `quiet`, for good, when the operator has copied the name of a service `quiet `.

**Cost.** A script that drops such a name gets a 400. After an election, the page of an open erasure warns until every node has reported.

Any other killed node is "Not confirmed yet" until it has missed four heartbeats, and then down.
